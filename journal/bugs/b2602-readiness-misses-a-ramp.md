# B2602: readiness missed a tie that cannot ramp into its limits

**State:** fixed.

**Found by** an independent test of the pages.

**How it showed.** A tie was narrowed by more than its ramp from the next period on. The pages were green, and the refusal blamed an area that had "no schedule at any flows".

**Cause.** The coordinator checked only the step into period 0. Any other was first met by the ends' solvers.

**Fix.** `gridrules.JudgeRamps` follows each tie's reach through all open periods. The leader and readiness both call it, the latter for the next slots too. The refusal names the tie, the period and `grid.json`.

**Test.** `TestATieMustReachItsLimitsInEveryOpenPeriod`, and `test_a_tie_that_cannot_ramp_into_the_next_periods_limit_is_red_and_named`.
