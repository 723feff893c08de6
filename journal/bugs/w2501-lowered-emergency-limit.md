# W2501: an area was frozen past its tie's new emergency limit

**State:** fixed.

**Found by** an independent test of meshed grids.

**How it showed.** North had one tie with a reactance, and contingencies. It was cut off, the emergency limit fell from
400 to 150 MW, and the run published its 300 MW.

**Cause.** `Covers` compared a list of fields, and only for an area with two such ties.

**Fix.** `reliedOn` now takes away the fields that are known not to matter or are checked against the flows, and
compares all the rest, so a new field counts by default. An only tie's flow is the same after any loss, so it is checked
against the emergency limit. Comparing that series instead would have refused every roll with a limit that varies, and
every harmless change.

**Test.** `TestAFrozenFlowKeepsTheEmergencyLimitOfAnAreasOnlyTie`.

**Cost.** The coordinator does not know whether an area has contingencies. One without any is refused too, if the limit
is newly put below its flow.
