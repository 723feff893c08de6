# H449: after a lapse, a model file's store at its floor stopped every run

**Found by** an independent test of the fix of W332, before any release had it.

**How it showed.** A battery with self-discharge, or a tank with a draw, had no feasible plan.

**Cause.** It could not charge even to keep its floor in the passed hours.

**Fix.** It may make up for its losses and its draw, and only its lowest floor holds in those hours.

**Test.** `test_a_store_at_its_floor_outlasts_hours_that_have_passed`. The fault was seen on a real cluster, whose case now passes.

**Cost and limits.** Such a store is taken to have kept its level, though it may have lost a little.
