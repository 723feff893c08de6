# H529: without `stores`, a ramp with a reserve or a daily counter passes for a lake

**Found by** an independent test of the fixes to model files and gaps. **State:** open.

**How it showed.** The roll is refused. The error asks for `stores`, which mends it.

**Cause.** Their rows have the form of the lakes in [W479](w479-total-hides-a-store.md) and [W500](w500-a-fixed-first-level.md).

**Fix.** None. To undo those fixes would refill lakes silently.

**Test.** `test_a_model_without_a_store_rolls_without_a_list` is expected to fail.
