# W425: after a gap, a cyclic PyPSA store chose its level anew

**Found by** an independent test of the connectors.

**How it showed.** 1,500 MWh were drawn from a lake that had been left empty.

**Cause.** A horizon that began after the latest version had ended took nothing from it but the built-in stores.

**Fix.** `gap.py` has one rule for every format: all stays as the last plan left it, unless the file begins after that ended.

**Test.** `test_a_cyclic_store_does_not_choose_its_level_anew`. It fails on the old code. The original case passes on a real cluster.

**Cost and limits.** After a restore there is no plan, and it still chooses.
