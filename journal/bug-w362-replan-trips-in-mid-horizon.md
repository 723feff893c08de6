# W362: a cut-off area's new plan may trip a unit in mid-horizon (open)

**Found by** an independent test of [the fixes to frozen plans](frozen-plans.md).

**How it showed.** A held or absent area committed a plan that broke a ramp by 200 MW, and `check` rejected it.

**Cause.** A plan that lets a unit trip at period 12 is recorded as confirmed from period 0.

**Fix.** None has been tried.

**Test.** `test_without_times_a_unit_ramps_down_for_a_stated_outage` is expected to fail.
