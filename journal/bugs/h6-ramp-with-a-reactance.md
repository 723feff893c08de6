# H6: pricing never ended if a ramp bound a tie with a reactance

**State:** fixed.

**How it showed.** Three must-run areas in a triangle were refused at their deadline.

**Cause.** The inner ADMM of a clearing stops at 1% of its first step. That is harmless if the first step shrinks from one clearing to the next. On a tie with a
reactance its multipliers began at zero each time, so every clearing kept the same error.

**Fix.** The market keeps the ramps' rents, and the next clearing begins from them. To solve each clearing accurately instead would have
multiplied the work of every round.

**Test.** `TestRepeatedClearingsEndAtTheBestFlowsOnARampWithAReactance`. From zero multipliers the flows stay 4 to 6 MW off.

**Cost.** One more table in a checkpoint while a ramp binds. A checkpoint without it begins from zero once.

**A second reader** reran the review's script, and 93 random runs of the kind with reactances. None was refused, and the one that reached the limit of processor time committed when it was given more.
