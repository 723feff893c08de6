# W2111: a lightly loaded link lost a fifth of every flow

**State:** fixed.

**Found by** an independent test of imports.

**How it showed.** A link of 500 MW that was set to 20 got a loss factor of 0.19.

**Cause.** pypowsybl's factor is the constant loss over the set point.

**Fix.** The factor is the record's loss at the link's capacity, over that capacity. The test also showed that the
library ignores the sign of the second converter's set point, and takes the larger of the converters' ratings. Both now
come from the record.

**Test.** `test_a_vsc_links_limit_and_losses_are_the_same_at_any_set_point` in `tests/generate/test_import_accounts.py`.

**Cost.** None.
