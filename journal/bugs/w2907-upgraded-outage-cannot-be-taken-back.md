# W2907: a store's outage from before the upgrade could not be taken back

**State:** fixed.

**Found by** an independent test of the replay.

**How it showed.** The command confirmed it, and the store's level stayed corrected.

**Cause.** To keep the inflow with which it had been counted, the converter wrote the outage into the store's legs.

**Fix.** The legs are as planned. The counted change of level is inherited beside the outage, and used while that
stands.

**Test.** `test_an_outage_from_before_a_roll_has_its_counted_inflow_and_can_be_taken_back`.
