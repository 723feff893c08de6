# B70: Every run was refused once an external program's area had gained a unit

**State:** fixed.

**How it showed.** An independent tester of the clients and connectors found it, without any fault. After a revision added a unit, the program's `check` ended with an error. Every later run was refused with `the solver of own keeps failing`, which broke P65.

**Cause.** A run first asks whether the last version's plan still stands, so the check was given a plan that lacked the new unit. Only a Python class's `KeyError` was forgiven there.

**Fix.** However an operator's check fails on the last version's plan, that plan does not stand, and the area plans anew. A check that is really broken fails again on the new plan, and that is reported.

**Test.** `test_a_check_that_crashes_on_the_last_versions_plan_only_keeps_that_plan_from_standing`, which failed before the fix.

**Cost.** If a check fails on that plan by accident, flows that could have been kept are negotiated again.

**A second reader** had a real program's check hang, be killed, write nothing and write nonsense on the earlier plan. Each run committed. A check that always fails still had its run refused, with the
program's error.
