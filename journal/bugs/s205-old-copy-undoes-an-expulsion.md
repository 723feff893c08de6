# S205: an old copy of `party/` let an expelled area in again

**Found by** an independent test of the operator's tools.

**How it showed.** Two changes, made with an old copy while no replica answered, overtook the replicas' serial. `party status` then delivered a file that still had the area.

**Cause.** A node took any higher serial that kept its party's own revocations.

**Fix.** A trust file names its ancestors, and replaces only those. See [the replicas' word](../the-replicas-word.md).

**Test.** `test_changes_made_blind_with_an_old_copy_do_not_undo_an_expulsion`, and `TestATrustFileReplacesOnlyThoseThatItWasMadeFrom`.
