# W350: after a windy day, a roll emptied a reservoir to save ordinary gas

**Found by** an independent test of the fix of H208, before any release had it.

**How it showed.** A final level of 4,000 MWh was published as 0, with no shortage anywhere.

**Cause.** The price of a missing MWh was capped at fifty times the last version's typical price, which wind had taken to 1.

**Fix.** The cap is gone. The cost: in a study whose money is in thousands, a neighbour again sheds load to refill a store, as before H208's fix.

**Test.** `test_after_a_day_of_nearly_free_power_a_store_still_keeps_its_level`.
