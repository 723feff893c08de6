# W3200: a hurried update had a false gap bound

**State:** fixed.

**Found by** an independent test of the fix of [H2970](h2970-a-hurried-update-is-refused.md).

**How it showed.** An area that sheds at 500 loses its large unit, and has a peaker at 900. Its neighbour has a store with a final level.
On a cluster at half a second a call, an update with 20 s cost 348,369, with a `gap_bound` of 0 and no flag. With 200 s it cost 205,639.
cf1a10e0 refused the hurried update. 33868b8a published it as dear, but without a bound.

**Cause.** The step that forbids all shedding counted its gap from the best schedule that sheds nothing. The caps of the two usual steps come
from an optimum with free levels, so they cut off no cheaper shedding. Caps of zero can.

**Tried.** In 8ec88c59 such a version had no bound and was flagged, and the step was chosen below 34 rounds in place of 40. That left [the dear schedule](w3202-hurried-update-shuns-cheaper-shedding.md).

**Fix.** [The step was undone](h2970-a-hurried-update-is-refused.md). No release had it.

**Test.** `test_a_hurried_update_claims_no_false_bound` and `test_fifty_rounds_are_enough_for_both_steps`.
