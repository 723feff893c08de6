# W2257: the upgrade revived an impossible level

**State:** fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** 01ec76e4 had recorded 1,500 MWh for a lake of 1,000, and its workers passed over it. After the
upgrade a version took 1,000 MWh that were not there.

**Cause.** Workers now trust the record, since a level is judged as it is loaded. The migration copied the old one
unjudged.

**Fix.** Format 9 withdraws each level that does not fit its store, unless a kept revision stated it and had room for
it. That tells it from a true level whose store's capacity has been cut since.

**Test.** `TestALevelThatNoReleaseHasCountedDoesNotComeToLife`.

**Cost.** Such a true level is withdrawn too if over 100 revisions have followed it.
