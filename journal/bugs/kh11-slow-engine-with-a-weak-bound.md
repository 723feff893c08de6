# KH11: an engine that finishes with a weak bound, and does not report `timed_out`, is refused

**Found by** the fix of W108, as its cost.

**How it showed.** It is called until the run is refused.

**Cause.** It looks like one that has met a time limit of its own.

**Fix.** None. To believe it once a second call does no better, as for [KW6](kw6-quick-engine-with-a-wide-gap.md), would bring back W108, whose solver stopped at a fixed limit.

Two engines can return the same plan and bound after the same time, whatever they are given: one has the optimum and a weak bound, and the other a poor plan and a fixed limit of its own.
The first should be believed and the second not, so no rule on their answers is right for both. Only `timed_out` tells them apart.

**Test.** `test_an_engine_that_finishes_with_a_weak_bound_has_not_given_up`, which is expected to fail.

**Cost and limits.** The log and the refusal tell its author what to report.
