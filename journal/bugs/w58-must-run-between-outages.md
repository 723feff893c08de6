# W58: A must-run unit stayed off for too long after two outages

**State:** fixed.

**How it showed.** An independent tester of the core found it, without any fault. A must-run unit with a minimum down time of 8 had outages in periods 2 to 4 and in period 8. It was committed off until period 16, although it had rested by period 10.

**Cause.** Its rest began anew with each outage, even if the time between the two had been too short for it to run. The model and the validator made the same mistake. The judge of the chains did not, but no chain had met the case.

**Fix.** In both, a rest begins only where the unit has run.

**Test.** `test_a_must_run_unit_goes_on_resting_between_outages_that_leave_it_no_time_to_run`, which failed before the fix. It also has the validator reject the old plan.

**Cost.** None.

**A second reader** compared the model and the validator with a judge of their own, on some 23,000 random cases of six periods, from period 0 and intraday, at 80f7596d. The disagreements that were
looked into had one other cause, and 4,500 cases without it all agreed. A must-run unit whose minimum is above its start-up limit cannot return from an outage. Once that outage was past, the model
left the unit off and the validator rejected that, so on a real cluster every intraday run was refused at its deadline.

That last case is [B78](b78-must-run-unit-that-cannot-start.md), which has since been fixed.
