# H349: with an own solver, every run after the first was refused

**Found by** the test suite, and two independent tests of the fix of W251, before any release had it.

**How it showed.** The run was refused as bad input for as long as the area's plan could stand.

**Cause.** The check for an overload that has gone read the pglib-uc file, which such an area does not have.

**Fix.** It first asks whether the plan has an overload.

**Test.** `test_a_day_of_runs`, among a dozen others.
