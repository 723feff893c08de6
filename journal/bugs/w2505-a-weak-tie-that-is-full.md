# W2505: prices overlooked a weak tie that was full

**Found by** an independent test of meshed grids. **State:** fixed.

**How it showed.** All ends had 60, where the true prices were 10, 28, 60 and 78.

**Cause.** The joint dispatch accepted 0.3 MW on any row. On a tie that carries 0.65% of the trade, that stands for 46 MW.

**Fix.** A full tie's distance, and its market flow's, now counts in proportion to how much less than 100 MW it carries.

**Test.** `test_no_price_overlooks_a_weak_tie_that_is_full`.

**Cost.** In this case the prices are null, after the 1,000 rounds that the dispatch may take. The tie's multiplier has to reach several thousand, and overshoots it twice on the way.
