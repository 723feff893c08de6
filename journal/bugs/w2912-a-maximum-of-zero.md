# W2912: a new maximum stated a unit's initial conditions again

**State:** fixed.

**Found by** an independent test of the replay.

**How it showed.** With `"initial_state": "measured"` in force, a patch that set a unit's maximum to 0, or back,
overruled a later correction of its state.

**Cause.** Statements were matched by the field that names their output in an error, which a unit with no maximum lacks.

**Fix.** They are matched by where the file has them.

**Test.** `TestAnotherMaximumDoesNotStateTheInitialConditionsAgain`.
