# B68: an honest answer was rejected as beyond a limit

**State:** fixed.

**How it showed.** The developer of [the last fix of H19](h19-random-studies-that-are-refused.md#a-stalled-run-takes-a-larger-scale) made half of the areas in random studies far cheaper than the rest.
In seed 86105 of `unlimited`, the coordinator rejected an area's first answer in pricing with `exports_mw: beyond the limit of t0`, with that fix and without it.

**Cause.** The opening weights were tiny beside the differences in price, so the area passed 337 million MW between two ties without a limit. That made a market flow of 50 million MW.
Market flows have a nominal limit of 10 million MW, which only the coordinator knows, and it held answers to that.

**Fix.** An answer's market flow may pass that limit by as much as the area's ties carry in the period. The ties' own limits are checked as before. The study now commits at the optimum, after 601 rounds.

**Test.** `TestAMarketFlowMayBeAsHugeAsWhatTheTiesCarry`, which failed first.

**Cost.** A faulty area can state larger market flows than before, by as much as its ties' limits add up to.

**A second reader** found no fault by reading. An area's market flows do follow its ties in an answer, each tie is still held to its own limit, and the numbers and their count are checked first.
No answer was rejected in 60 runs of `unlimited`, on seeds 87000 to 87019. Their costs were not made uneven, so they need not have reached the new slack. No faulty area was tried.
