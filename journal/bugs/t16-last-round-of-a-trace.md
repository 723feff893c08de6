# T16: A trace could end before the last round that the report counts

**State:** fixed.

**How it showed.** `test_a_trace_explains_each_round` failed once in CI, at 4c4ef3d7: the report had 40 rounds, and the trace ended with round 39. The test was right, and is unchanged.

**Cause.** A side branch numbers its rounds above all that the run has had. If the time for improving ran out while it waited for its first answers, its round was left out of the trace, as no news. The report still counted it.
That takes a run whose time ends just as a side branch is ahead of the main one, so it was rare.

**Fix.** A round that is cut off stays in the trace if it is the run's highest, as the main branch's always has.

**Test.** `TestTheTraceReachesTheLastRoundThoughASideBranchWasCutOffInIt`. Before the fix its run had 25 rounds, and its trace ended with round 24.

**Cost.** A trace can end with lines of side branches that no area has answered.

**A second reader** compared report and trace in 24 real runs of three areas, with from 0.06 to 3.7 s for improving, and they always agreed. None of those runs had a side branch, so the fix itself was only read, and nothing was found against it.

**On a real cluster** the test's what-if has 93 rounds or more. With one area's calls at a second it has 41 to 43, and side branches, which fits the run that failed. The missing line itself did not recur there, in some 80 runs of the old build at various paces.
CI kept no logs, so the cause rests on that, and on the code: nothing else drops a round's line.
