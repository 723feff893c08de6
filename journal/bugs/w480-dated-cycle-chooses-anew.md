# W480: a dated cyclic model chooses its opening anew if its capacity limits that

**Found by** an independent test of the fix of W451.

**How it showed.** With the row `lake_init - size <= 0`, one day left 0 MWh and the next opened at 1,000.

**Cause.** An opening that had any other row was rejected, for fear of W451, and a dated model without a known opening is taken to state its own.

**Fix.** What the variable is need not be known. Wherever it stands for the level before the first period, that level is what was left. If it has other uses, as a capacity does, only those rows get the level. Otherwise the variable takes it, and rows that merely set or limit it lapse. [W523](w523-limits-by-an-old-opening.md) narrowed what passes for a capacity.

**Test.** `test_a_dated_cycle_takes_over_an_opening_that_its_capacity_limits`, which failed before, and `test_model_new_days.py`. A lake that opens full now goes on from its level, where its roll was refused.
