# W589: after an upgrade, a raised efficiency passed for a measurement

**Found by** an independent test of the fix of [W557](w557-measurements-after-an-upgrade.md), which had caused it. **State:** fixed.

**How it showed.** A store's level fell by 125 MWh in an hour at 100 MW, after its efficiency was raised from 0.8 to 1.

**Cause.** Steps were looked for in the stored plan with today's efficiencies.

**Fix.** That fix is undone, and W557 is open again.

**Test.** `test_a_raised_efficiency_makes_no_step_in_a_stored_plan`.

**Cost.** W557.
