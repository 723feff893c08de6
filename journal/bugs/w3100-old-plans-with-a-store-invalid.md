# W3100: an earlier release's PyPSA plan with a store was invalid

**Found by** reading the check of a plan's counters, for [W2843](w2843-cyclic-after-an-upgrade.md). It was never released.

**How it showed.** The validator said that the counter `history/acyclic/...` was wrong, in any stored plan with a store that is not cyclic.
`check` uses that validator, and so does a run that asks whether the plan in force still stands.

**Cause.** The fix of W2453 added a counter of ones, and a missing counter is read as zeros.

**Fix.** The mark that replaces it may be missing.

**Test.** `test_an_earlier_releases_plan_with_a_store_is_valid`.
