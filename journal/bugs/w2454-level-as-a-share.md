# W2454: a level from 0 to 1 was checked to 0.005 of the whole lake

**Found by** an independent test of the clients and connectors.

**How it showed.** After a corrected opening, the old plan passed the check and was published again. It released 400 MWh that did not exist.

**Cause.** A continuous variable from 0 to 1 was taken for a switch and not scaled, so a row of only such variables had the tolerance of a row in MW.

**Fix.** A stated store is scaled whatever its bounds. Any other row of only such variables is checked to a millionth, which is HiGHS's accuracy. We did not scale every share, because a continuous switch with a big M would then no longer be tightened.

**Test.** `test_a_level_from_0_to_1_is_checked_in_mwh` and `test_so_is_an_output_from_0_to_1`.

**Limit.** A share that is no stated store, and stands for over 150,000 MW or MWh, is checked less closely than the manual's 0.15.
