# W306: a gap between horizons refilled the stores

**Found by** an independent test of the operator's tools.

**How it showed.** A run began one hour after the latest version had ended. It drew 2,000 MWh from a lake that had been left
empty.

**Cause.** No plan led into the horizon, so the area started from its file, whose `initial_mwh` was days old.

**Fix.** A built-in store keeps its last level through the gap, unless it is measured or its file begins after the last version's
end. A PyPSA network or a model file with `stores` must begin with the horizon, as [after a
restore](w307-restore-refills-pypsa-stores.md). Units still start from the file.

**Test.** `test_a_store_keeps_its_last_level_through_a_gap_between_horizons`.
