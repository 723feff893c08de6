# W2898: an update beside an engine was dearer than a first run

**Found by** the suite, on seed 170134 of the linear trial. **State:** fixed.

**How it showed.** The update cost 691 more than a first run, of 47,088 traded.

**Cause.** Beside a slow area or an engine, branch and price begins while the main branch still prices. Here the proof overtook that branch in the middle
of a stopping test, which the quick areas had already answered. Their states then held bounds at that test's prices, and the coordinator
those of the proof's. The proof has its own states, and found the optimum at a gap of 12,437. The attempts after it went on from the
main branch's states, so their gaps were too low, and a dearer schedule won with 12,220. It had nothing to do with the warm start. With a slow
area that proves its bound, the same could have published a false `gap_bound`; we did not produce that.

We first suspected the heuristic engine. Each of its 89 plans was within 1 of an exact solver's.

**Fix.** A branch that leaves pricing for the proof takes the proof's states. The update now costs what the central solve does, in 99 rounds for 118.

**Test.** `test_an_update_is_no_dearer_than_a_first_run`, with that seed.
