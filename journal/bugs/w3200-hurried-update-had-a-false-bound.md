# W3200: a hurried update had a false gap bound

**State:** fixed.

**Found by** an independent test of the fix of [H2970](h2970-a-hurried-update-is-refused.md).

**How it showed.** An area that sheds at 500 loses its large unit, and has a peaker at 900. Its neighbour has a store with a final level.
On a cluster at half a second a call, an update with 20 s cost 348,369, with a `gap_bound` of 0 and no flag. With 200 s it cost 205,639.
cf1a10e0 refused the hurried update. 33868b8a published it as dear, but without a bound.

**Cause.** The step that forbids all shedding counted its gap from the best schedule that sheds nothing. The caps of the two usual steps come
from an optimum with free levels, so they cut off no cheaper shedding. Caps of zero can.

**Fix.** Such a version has no bound, a `gap_note` that says why, and `wide_gap`. It leaves no settled gap for the next run to rely on.
A bound at the same prices without the caps would be true, but a level's price would make it wide even where no shedding pays.

The step was also taken too readily. Two small studies finished both usual steps in 35 rounds, where it was chosen below 40.
It is now chosen below 34, and still below 60 beside an engine: 50 had one of H2970's cases refused.

**Cost.** A hurried version has no bound even if it is the cheapest. An update whose two steps need over 34 rounds, and that has
time for 34 to 39, is refused again.

**Test.** `test_a_version_with_all_shedding_forbidden_claims_no_false_bound` and `test_fifty_rounds_are_enough_for_both_steps`.
