# W3261: a lake that is measured low goes on spilling

**Found by** an independent test of [W3183](w3183-a-pypsa-lake-spills.md)'s fix. It is older than that. **State:** open.

**How it shows.** A full lake of 500 MWh gets 130 MW, gives 20 and spills the rest. It was measured at 100 MWh in hour 1, so with the planned
powers it is full again by hour 5. A run from hour 6 opened it at 100, in both the built-in format and PyPSA's. After a run from hour 1,
with the same powers, it opened at 500.

**Cause.** `StoreRules.after` adds the plan's change of level, from which the planned spill has been taken. That is the rule which the manual
states, but the plan spilled only because it had the lake full. Elsewhere a lake keeps the inflow for which it has room.

**Likely fix.** While the real level is below the plan's, give back the planned spill as far as there is room.

**Test.** `test_a_lake_that_is_measured_low_keeps_what_its_plan_spilled`.
