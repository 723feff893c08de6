# H2780: a study of the past could not roll by a few periods

**Found by** a test of the upgrade. **State:** fixed.

**How it showed.** A horizon in 2020, rolled by two of its six periods, negotiated again every few milliseconds until its deadline. It looked like pricing without end.

**Cause.** Such a run keeps the periods that its version has, and no gate closes on the new ones. But `closes` asked how many periods would be closed just after the first open one had begun, which was in 2020, when the horizon was not yet a study. So the run was late, and began again with the same first period.

**Fix.** It asks for that time or the present, whichever is later.

**Test.** `test_a_study_of_the_past_rolls_by_less_than_its_horizon`.
