# B473: a text could name a version that no area has

**State:** fixed.

**Found by** a reading of [the rules for each procedure](../a-rule-for-each-procedure.md).

**How it showed.** While version 1 and its run are withheld, a run with `back_to_version` is rejected because "version 1 has no start time". By reading, warnings and audit entries can name such a version too.

**Cause.** The gate searched a reply's fields for a version, and read no texts.

**Fix.** It reads every error and audit entry, and holds back one that names such a version. Where the rest of an answer must not wait, "the newest version" takes the number's place:
in an open run's warnings, a missed slot's reason, and the reason why the next run would be rejected. A refused run still names the version that it kept, as before, so that it can always be read.

**Cost.** One more read for a text with a number that the replica has not yet seen confirmed.

**Tests.** `TestNoErrorNamesAVersionThatNoAreaHas`, which showed the bug, and `TestATextLosesOnlyTheNumberOfTheUnheardVersion`.
