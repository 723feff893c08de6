# W2160: the baseline judged contingencies without the ties

**State:** fixed.

**Found by** an independent test of a pilot.

**How it showed.** Against the published flows, the gain was 115,200 on a cost of 288,000.

**Cause.** Fixing the flows dropped the ties' reactances and the outside equivalent, but the file's contingencies stayed.

**Fix.** A stated schedule keeps both. The loop law itself is still not imposed on the baseline.

**Test.** `test_the_baselines_contingencies_take_their_detours_over_the_ties`.
