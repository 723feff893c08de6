# H204: a timetable of one day asked for a roll that no vote covered

**Found by** an independent test of the core on real processes.

**How it showed.** With an area absent, every slot in the day's last period was refused, so the new day had no schedule until it had begun.

**Cause.** Those slots roll to the last period's start, since the latest version must have the present. A vote covered only the roll to midnight.

**Fix.** With a horizon of one day, the worker also joins the last period to the tail, and validates that plan for the *eve*. The vote then covers this roll from period 1, and the one to
midnight after it. It costs one more validation and one more stored plan, and no solve. A file that cannot begin off midnight gets no such cover. If a new plan does not fit the eve, the area takes that cover back.

**Test.** `TestATimetableOfOneDayPlansTheNextBeforeItBeginsWithoutAnArea`, which failed before, and `test_the_plan_for_the_eve_has_the_last_period_and_then_the_tail`.
