# W362: a plan with a trip in mid-horizon counted from period 0

**Found by** an independent test of [the fixes to frozen plans](../frozen-plans.md).

**How it showed.** A held or absent area committed a plan that broke a ramp by 200 MW, and `check` rejected it.

**Cause.** The worker validated a plan from the period of a trip, and the gateway recorded the period that it had asked for. Without times, every outage counted as a trip.

**Fix.** The worker reports the first period that it has validated, and the plan covers no run that opens an earlier one. A missed version that does is
[planned once more](w370-reopened-periods.md). Without times, only a recorded outage that is not booked is a trip. To ramp down for those too was
rejected: the plan in force would change hours that have passed.

**Test.** `test_without_times_a_plan_ramps_a_unit_down_or_counts_only_from_its_trip`, whose first case failed before, and `TestAnAreaIsHeldAtAPlanWithATripOnlyFromThatPeriodOn`.
