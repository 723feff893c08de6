# B11: `conform` passed poor engines in silence

**State:** fixed, as far as a test of one engine can be.

**How it showed.** Three engines that stopped at a gap of 5% passed, and their feasible run was refused at its deadline.

**Cause.** `conform` looked only for faults. Whether a run converges depends on all its areas, and a wide gap is no fault.

**Fix.** It warns if an engine stops over 1% from its bound, gives no bound by which to tell, or is too slow for 25 plans in 15 minutes (12 if it can be relaxed). The exit status stays 0.

**Test.** `test_an_engine_that_may_be_too_poor_for_a_run_is_not_passed_in_silence`.

**Cost.** An exact engine that gives no bound is warned of too.

**A second reader** compared this with the review, which asks that `conform` notice a wide gap or slow calls and "not pass them in silence". A warning is that. This was checked by reading only.

**A third reader** ran a class and a model file with gaps of 0, 5 and 30%, at two scales of money. The exact ones passed in silence, those at 5% were warned of, and those at 30% failed.
