# H30: a flow just outside its limits made the others NaN

**State:** fixed.

**How it showed.** In one random intraday study with forced flows round a loop (`slow-engines`, seed 50013), the coordinator sent targets that were NaN, and every area declined them. The method of e8838a95 does the same.

**Cause.** Clearing begins from the last flows, and takes them to be within their limits. Rounding can leave one just outside, as when a loop is taken off a forced flow.
The share of a step of zero that reaches the limit is then infinite, and zero times that is NaN.

**Fix.** Clearing first puts each flow within its tie's limits. All three runs of that study now commit.

**Test.** `TestClearingBeginsFromAFlowThatRoundingHasLeftOutsideItsLimits` fails without it.

**Cost.** None.

**A second reader** mended `bench/negotiate`, which made this look like a hang: it waited for the next event after it had failed to write a NaN. `TestAStandingThatCannotBeWrittenEndsTheProgram` fails without that.

**A third reader** only read the fix, and found no fault. The flows are put within the limits that clearing then uses, after those have been adjusted for the period.
