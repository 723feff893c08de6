# U8: an engine that misses its best plan makes the search leave out the optimum

**Found by** a reader of the tests' changes, and shown by an independent test of engines. **State:** open.

**How it showed.** A tiny study beside an honest heuristic engine was published after 8 s at 32,578, where 13,554 is the optimum. The `--bids-only` stand-in had been made exact in such cases, so no test showed it.

**Cause.** Branch and price closes a node on the engine's answers, which prove nothing, and the run then took the tree for exhaustive.

**Fix.** The stand-in is a heuristic again. Beside an engine without a bound, the ordinary attempts now follow the tree if the agreement is in doubt. **That did not mend the case:** twelve attempts and 1,500 counted rounds gained nothing. A longer search was started, and stopped unfinished after 150 s on a busy machine.

**Test.** `test_two_engines_agree_within_a_hundred_calls` and `test_an_engine_beside_a_twin_sheds_little_more_than_it_must` fail with the heuristic stand-in, and are expected to. Both pass with the exact one, which the test on a cluster now uses.

**Cost.** That case takes 13 simulated seconds for 7, and four times the processor time.

The second test's study is still searching when its 220 s end, so any change of path moves its cost. Above the optimum, it was:

| Stand-in | Before the fix of W1720 | After |
|---|---|---|
| Exact where its dive was deterred, as it had been made | 4.8% | 5.7% |
| Heuristic | 12.3% | Over 5% |
| Exact, with a bound | Not run | 2.1%, under two BLAS kernels |

## A second attempt

These are for the first test's study, with two heuristic engines and a deadline of 50 s.

| Change to the proof | Result |
|---|---|
| The cheaper child first, with or without a firm premium | No agreement when stopped, after 33 and 44 s. |
| Multipliers that are not confined near the node's center | An agreement after 20 s, 2.7% too dear. |

Together, those two changes put the second test's study over 5% with the exact stand-in, so neither was kept for proofs.
The next thing to try is free multipliers only beside an engine that proves no bound. Its answers set the center, and may be wrong.
