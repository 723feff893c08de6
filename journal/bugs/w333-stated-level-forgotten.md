# W333: the level that a restored area had stated was forgotten

**Found by** an independent test of the operator's tools.

**How it showed.** An older measurement replaced the stated one. The next run drew 1,000 MWh from an empty lake.

**Cause.** The stated level was in no record, so `initial_mwh` came back.

**Fix.** It is in [the store's account](../store-account.md), where an older measurement does not overrule it.

**Test.** `test_the_level_that_a_restored_area_has_stated_stays_counted`.
