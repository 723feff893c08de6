# W2118: an emulating link got its smaller limit both ways

**State:** fixed.

**Found by** an independent test of imports.

**How it showed.** 200 MW for 1,000.

**Cause.** A branch had one rating.

**Fix.** A branch and a half may have a reverse limit, which the tie takes. A line inside an area has only one limit, so
there the smaller holds, and the link is named.

**Test.** `test_an_emulating_link_keeps_both_its_limits` in `tests/generate/test_import_accounts.py`.

**Cost.** None.
