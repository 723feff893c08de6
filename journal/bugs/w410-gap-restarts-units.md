# W410: after a gap, units began from the file's state of the day before

**Found by** an independent test of the connectors.

**How it showed.** Coal that had rested 3 of its 12 hours was planned at 260 MW.

**Cause.** A horizon that began after the latest version had ended took nothing from it but the built-in stores.

**Fix.** `gap.py` has one rule for every format: all stays as the last plan left it, unless the file begins after that ended. The gap counts towards minimum times, and a unit may have [moved as far as it allows](w476-gap-starts-a-cold-unit.md).

**Test.** `test_a_unit_rests_out_its_time_of_which_the_gap_is_a_part`. It fails on the old code. The original case passes on a real cluster.

**Cost and limits.** If the operators did otherwise meanwhile, only a file with a later `start` can say so. Final levels give way in such a run, as after a roll.
