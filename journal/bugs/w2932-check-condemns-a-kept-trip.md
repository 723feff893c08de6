# W2932: `check` condemned every update after a tie's trip

**Found by** an independent test of the fixes to `check`. **State:** fixed.

**How it showed.** A link with a ramp tripped in period 1. An update from period 2 had the same flows as a valid version, and exceeded the ramp by 360 MW.

**Cause.** Without `--from-period`, `check` judges the kept periods too. A run lifts only its open periods' ramps, and its plans noted those.

**Fix.** The note allows any step into or out of an outage in a kept period. The version that planned that period answers for it. Stored plans keep their notes, so check those with `--from-period` and `--base`.

**Test.** `test_an_update_that_keeps_a_ties_trip_is_valid`.
