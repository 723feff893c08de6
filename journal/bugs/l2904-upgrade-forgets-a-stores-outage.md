# L2904: the upgrade forgot a store's repaired outage

**State:** fixed.

**Found by** an independent test of the replay.

**How it showed.** Under 33868b8a a store was out while it was to charge, a run counted that, and `--over` deleted the
outage. After the upgrade the store opened full.

**Cause.** The converter kept a store's counted outages only from before the horizon. Its comparison with the old code
had never deleted an outage.

**Fix.** Those within the horizon are inherited, as a unit's are.

**Test.** `test_a_stores_counted_outage_stands_too`.
