# B63: a run that kept the past priced until its deadline after a change of solver

**State:** fixed.

**How it showed.** An area replaced its model file by a pglib-uc file. The next intraday run confirmed for 13,720 rounds, and was refused at its deadline with "waiting for" that area.

**Cause.** A plan has either units or an own solver's series. The new plan could not repeat the old one's past, so it never passed the check. The other way round, a model file failed as a solver.

**Fix.** The area answers that its input is bad, and tells its operator to run from period 0. That run commits, and later ones can keep its past.
We did not carry the old past in the new plan: it says nothing of the new units' state, and the page would work out a false demand from it.

**Test.** `test_a_past_that_the_new_file_cannot_keep_is_bad_input`, whose two cases failed first.

**Cost.** None is known: the area could have no valid plan in a run that is now refused.

**A second reader** tried 192 combinations of four kinds of area, with and without times and a roll, on plans of this build and of 5489f1a. Without the check, none of the refused ones had a plan, and all the others have one.
Classes and a program in their own formats still kept their past, and on a cluster a scenario and a held area did too. No timetable was run, only runs whose first period the coordinator chose.
But in a study with times, the advice to run from period 0 rewrote hours that had passed. The message and the guide now also name a horizon that starts at the next period, which committed. The test's new line failed first.
