# W480: a dated cyclic model chooses its opening anew if its capacity limits that

**Found by** an independent test of the fix of W451.

**How it showed.** With the row `lake_init - size <= 0`, one day left 0 MWh and the next opened at 1,000.

**Cause.** `Openings._only_opens` rejects an opening that has any other row, and a dated model without a known opening is taken to state its own.

**Still open.** No fix has been run. To drop the check brings back W451, since `lake_init` and `size` stand in the same row. To excuse rows of this one form is one more guess at which variable is the opening.

**Way around.** Limit the opening by a number, as in `lake_init <= 1000`.

**Test.** `test_a_dated_cycle_takes_over_an_opening_that_its_capacity_limits` is expected to fail. It passes with such a number.
