# H330: `report`, `export` and `diff` needed the coordinator

**Found by** an independent test of the operators' tools.

**How it showed.** An expelled area could not account for the versions that it had taken part in.

**Cause.** The commands read a version's ties, prices and times from the coordinator, although the gateway stores them too.

**Fix.** A gateway serves `GetDetail` and `ListVersions` for its own ties. With one area's keys, the commands turn to it if the coordinator has not answered for 5 s, and say so. Shadow prices and what-ifs still need the coordinator. So does the Python client, whose schedules promise a gap bound.

**Test.** `test_an_area_that_has_been_expelled_reads_its_versions_as_before` compares the outputs, with a market document after an undone roll. Its forerunner was an expected failure.
