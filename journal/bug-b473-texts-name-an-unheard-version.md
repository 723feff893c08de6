# B473: a text can name a version that no area has (open)

**Found by** a reading of [the rules for each procedure](a-rule-for-each-procedure.md).

**How it showed.** While version 1 and its run are withheld, a run with `back_to_version` is rejected because "version 1 has no start time". By reading, warnings and audit entries can name such a version too.

**Cause.** The gate searches a reply's fields for a version, and reads no texts.

**Fix.** None has been tried.

**Test.** `TestNoErrorNamesAVersionThatNoAreaHas` is expected to fail. It shows only the error.
