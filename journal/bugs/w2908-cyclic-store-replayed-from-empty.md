# W2908: a cyclic PyPSA store was replayed from empty

**State:** fixed.

**Found by** an independent test of the replay.

**How it showed.** It had chosen to begin with 400 MWh, and was out from period 0. The next run opened it at 0.

**Cause.** Its first checkpoint was the file's initial level, which a cyclic store does not use.

**Fix.** It has no checkpoint until it has a plan, whose cycle then says where it began.

**Test.** `test_a_cyclic_store_is_replayed_from_where_its_plan_began`.
