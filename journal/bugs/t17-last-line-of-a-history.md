# T17: A test took the last line of a history for its highest round

**State:** fixed.

**How it showed.** A reader who searched the tests for races found it after [T16](t16-last-round-of-a-trace.md). `test_a_run_keeps_its_convergence` wanted the last line of a run's history to have the run's number of rounds.
In 12 rehearsals of its study, with the fix of T16 and calls of random length, one ended with round 34 of a side branch after round 37 of another.
It was not seen on a real cluster, in 10 runs with the test's one worker an area and 5 with three.

**Cause.** Each branch counts its own rounds, and the lines are in the order in which the rounds ended. That is as documented, so the test was wrong.
It also looked for a line of the confirming stage in a history that is thinned beyond 200 lines, and so could lose it on a quick machine.

**Fix.** The test wants the highest round of the whole trace to be the run's, and looks for the confirming line there. It now also compares the history with that trace:
the same first and last line, no other line than the trace's, and every line up to 200. It passed in those 15 runs.

**Cost.** None.

**A second reader** agrees that the old test was wrong, and finds the new one as strict. Its 200 lines are the coordinator's own limit, and up to that the history must have the whole trace. It passed twice on a busy machine.

## What else was tried, and found no fault

| Suspicion | The trial |
|---|---|
| The study fuzzer has no fixed seed. | 12,000 examples for each of its three tests, which is 30 times what `make test` tries. |
| The outside engines are random. | In 128 rehearsals the cost was at most 5.6% above the bound, where 10% is allowed. The program conformed in 300 examinations, and the class in 20. |
| Rehearsals depend on processor time. | Nine files of `tests/negotiation` were run once with each answer made up to five times longer, at random. Only two cases failed, which script their own times and so cannot meet that. |
| A search for a cheaper agreement is cut short. | `tests/api/test_parties.py` and `tests/page/test_reads.py` passed with 0.05 s for it. |
| An urgent run must commit before a slow one. | In four runs the slow one had ended at most one round by then. |
| The tests of `--over` read the clock more than once. | They passed with a clock that moves by 0.7 s at each reading. |
