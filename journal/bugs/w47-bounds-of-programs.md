# W47: a program's bound could be false after a quick restart

**State:** fixed.

**How it showed.** It was found by reading, in the search for [W46](w46-false-bounds-beside-odd-units.md). In the test, an exact program proves that an intraday run costs at least 3,000, and a valid plan costs 2,005.

**Cause.** A program for a pglib-uc file gets a file of the open periods alone. In a file's first periods, pglib-uc's (7) prices every start by the rest before the file, even a restart. In the run's own horizon those periods come later,
and a quick restart is a hot start. So the file can charge more than the true cost, and a bound on the file is no bound on the run.

**Fix.** The bound is lowered by the most that the file can overcharge any plan. The format has no way to state the true costs.

**Test.** `test_a_quick_restart_does_not_make_the_bound_false`. Its second case fails without the fix.

**Cost.** The gap bound of an intraday or rolled run is wider, if a program for a pglib-uc file gives a bound and has units that are off. On three generated areas of 20 to 25 units, from periods 4 and 12 of 24, it grew by 3 to 10% of the area's cost.
In their runs from period 0 it did not grow. The example for Egret gives no bound. A second file, with costs that are never too high, would give a tighter bound, and has not been tried.

**A check of the allowance.** The files for 1,989 random solves of single areas were solved by an independent model. Six had an optimum above the true one, and the allowance covered each.

**A second reader** compared the file's start-up costs with the true ones for the valid commitments of one unit, in 4,127 random runs of six periods. Of those, 2,824 had rolled and 945 had an outage.
The file overcharged in 79 runs, and never by more than the bound is lowered.
