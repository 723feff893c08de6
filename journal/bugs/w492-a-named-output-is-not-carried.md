# W492: `coal_init` was not carried across midnight

**Found by** an independent test of the connectors.

**How it showed.** A unit with a ramp of 10 MW stepped from 305 to 110 MW.

**Cause.** A variable without a number was taken for an opening only in a store's balance.

**Fix.** `named_openings.py` compares each such row with those of the next period, and finds the series that stands in the variable's place. Names decide only between equal coefficients. If a variable is used in the first period alone and no row explains it, the roll is refused by its name.

**Test.** `test_a_ramp_holds_across_midnight`, in ten ways of writing a ramp.

**Cost and limits.** An initial output that is written as a number is the same on every day. The adapter's guide says so.
