# W1801: a sweep took more rounds than a busy machine gave it

**Found by** an independent test on real clusters. **State:** fixed for this study. A machine that is slower still will cut any sweep short.

**How it showed.** `LumpyDraw(918100, 19)` was published up to 32% too dear after 1,400 rounds. A rehearsal with one worker and 300 s repeats it, at 17.6%.

**Cause and fix.** Those of [W1702](w1702-a-hard-window-is-dropped.md). The study is now within 0.1% after 664 rounds of the sweep, where it took 1,316, and that rehearsal is 0.04% too dear. It was not run on a cluster again.

**Test.** The long `test_one_worker_sweeps_nineteen_periods_within_a_thousand_rounds`.
