# H406: halving a full PyPSA storage unit's `p_nom` stopped every run

**Found by** an independent test of the connectors.

**How it showed.** Every area was told that no agreement exists. The same battery in a pglib-uc file was planned.

**Cause.** Its level was above its new capacity, and the adapter eased only set points.

**Fix.** `level_reach.py` has the one rule for both formats: it comes down as fast as it can.

**Test.** `test_a_full_storage_unit_whose_p_nom_is_halved_empties_as_fast_as_it_can`. It fails on the old code. The original case passes on a real cluster.

**Cost and limits.** Something must take that power. A model file's capacity is not eased.
