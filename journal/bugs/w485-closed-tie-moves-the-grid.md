# W485: with a closed tie, load was shed to keep a PyPSA lake's level

**Found by** the tests for W477 and W478.

**How it showed.** If the lake's bus came first in the file, its turbine stood idle.

**Cause.** A closed tie was moved to the first bus, which then counted as the grid, so a missing
MWh was priced without the turbine's losses.

**Fix.** A closed tie stays at the bus that the file names.

**Test.** `test_a_closed_tie_does_not_put_a_lake_on_the_grid`, seen to fail before.

**Cost and limits.** A closed tie for which the file names no bus still goes to the first.
