# H2954: a merged CGMES model with a tie that was not `inService` was refused

**State:** fixed.

**Found by** an independent test of imports.

**How it showed.** The import stopped with "Parent tie line ... should be removed".

**Cause.** It tried to remove one half of a paired tie, as in [W2951](w2951-a-tie-that-is-not-in-service.md).

**Fix.** That of W2951.

**Test.** `test_a_merged_model_may_have_a_tie_that_is_not_in_service` in `tests/generate/test_import_refresh.py`.

**Cost.** None.
