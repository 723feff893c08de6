# W407: a change of format refilled a store

**Found by** an independent test of the connectors.

**How it showed.** After a change between pglib-uc and PyPSA, 4,000 MWh were drawn from a lake of 2,000. A change from an LP file to PyPSA did the like.

**Cause.** The new format found no store of its own in the past, and took the level of its file's earlier start.

**Fix.** As for an area without a plan, the file must give the level at the run's first open period. A roll forgets built-in stores while the area has its own solver.

**Test.** `tests/adapter/test_change_of_format.py`. It fails on the old code. The original case passes on a real cluster.

**Cost and limits.** That run is refused until the file has such a `start`, or a measurement.
