# W220: old flows stayed after a limit on a ramping tie was widened

**Found by** an independent check of published schedules against a central solve.

**How it showed.** A linear study of two units stayed 2.1% too dear after 569 rounds, with a gap bound of a third of its cost.

**Cause.** Flat costs give very soft weights. Where ramps bind, a clearing moves a limit's price by the weight times the excess, so pricing "converged" with 260 MW on a limit of 20.
No area's residual shows that. The old flows were then given an eleventh of that huge gap for its rounding, which outweighed the saving.

**Fix.** A clearing stiffens its own weights until the flows are within 1% of the limits. The stopping test counts the limits' residual: room under a limit that has a price, and any excess.
The old flows are given only the last digit of each area's residual. The run takes 11 rounds, and its gap bound is under 1.

**A wrong guess.** We first tested only the room under a priced limit. The cost came right through the smaller allowance alone, but the gap bound stayed at 60,479, and that showed the real cause.

**Test.** `test_a_ramping_tie_uses_a_widened_limit_and_the_gap_stays_narrow`.
