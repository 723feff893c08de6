# W307: a restore refilled a PyPSA area's stores

**Found by** an independent test of the operator's tools.

**How it showed.** After a gateway's restore, the run from 09:00 took the level of midnight, and drew 1,000 MWh from an empty
lake.

**Cause.** Only pglib-uc files were asked for their levels when the area had no plan.

**Fix.** A PyPSA network with a store that is not cyclic, or a model file with `stores`, must then have the horizon's `start`. A
cyclic store chooses its level, as in a first run. Tieline knows nothing of other engines' stores.

**Test.** `test_a_level_from_the_files_start_does_not_serve_a_later_horizon`.
