# H2112: an idle link had the model refused

**State:** fixed.

**Found by** an independent test of imports.

**How it showed.** The import failed on a `loss_factor` in a file that it had not written.

**Cause.** As in W2111, the factor grew without bound at a small set point.

**Fix.** As for W2111. Where a format gives only the library's factor, it is cut to what a tie may have, and the link is
named.

**Test.** `test_a_vsc_links_limit_and_losses_are_the_same_at_any_set_point` in `tests/generate/test_import_accounts.py`.

**Cost.** None.
