# W58: A must-run unit stayed off for too long after two outages

**State:** fixed.

**How it showed.** An independent tester of the core found it, without any fault. A must-run unit with a minimum down time of 8 had outages in periods 2 to 4 and in period 8. It was committed off until period 16, although it had rested by period 10.

**Cause.** Its rest began anew with each outage, even if the time between the two had been too short for it to run. The model and the validator made the same mistake. The judge of the chains did not, but no chain had met the case.

**Fix.** In both, a rest begins only where the unit has run.

**Test.** `test_a_must_run_unit_goes_on_resting_between_outages_that_leave_it_no_time_to_run`, which failed before the fix. It also has the validator reject the old plan.

**Cost.** None.
