# B2601: readiness missed the cap on runs without a version

**State:** fixed.

**Found by** an independent test of the pages.

**How it showed.** Both pages were green, and every run was declined.

**Cause.** A gateway answered the question of readiness by its own list of checks, which lacked the cap.

**Fix.** `acceptance.Foresee` takes a grid through the decision that `Admit` makes, and writes nothing. A run that is still open does not count, since the next would wait for it.

**Test.** `TestReadinessForeseesEachCauseForWhichARunIsDeclined`, and `test_a_cap_that_has_been_reached_is_red_before_a_run_is_declined`.
