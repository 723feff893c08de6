# H608: a long call began again for each urgent run

**State:** fixed for a call that stays with one worker. [H605](h605-late-slots-hold-back-a-run.md), the other cause of this run's failure, is open.

**Found by** `make faults-storage` at 6be51216, on three cores of a busy machine. After an hour no new run committed for two minutes, from 21:31:27.

## What the record shows

Only one replica of each group was injured. Each area has two workers, which go to the two earliest deadlines.

| Place | Who had it | What became of it |
|---|---|---|
| First | A slot, at all times | All 30 were refused, by round 11 at the latest. So were 865 of the hour's 882. That is H605. |
| Second, for up to 4 s at a time | 19 runs with deadlines of seconds | All were refused. |
| Second, otherwise | A run of 21:31:14 | It began to confirm at 21:31:54, and had not finished 95 s later. |
| Third, so it had only the others' pauses | A run of 21:31:36 | It reached round 18. It was the only new run that had ten minutes and was not to be withdrawn. |

Plain runs could not help, since no roll had committed and every period of the horizon had begun.

The run of 21:31:14 is the one that should have ended and made room. Its `confirm` calls took up to 8 s. After 21:31:54 the workers finished 10 of them, and were recalled from them 103 times, 34 of those after more than a second.
Some of these recalls only paused a call. But one area was recalled after 5.4 s and again after 5.2 s, and its next answer came from a try of 6.2 s that had begun from nothing.

The other complaints all came of the harness stopping there. The nine runs without an outcome were open at that moment.
The timetable was never stopped, two revocations were under way, and the runs were never listed. The other 944 complaints of *admission* were [a mistake of that check](b609-admission-after-a-stop.md).
The record was judged again with the [restored audit](../changed-tests.md#the-audit-had-become-looser), which found nothing more.

## Cause

A worker can pause only a background job. The job of the run that owns it is in the foreground, and is thrown away if a more urgent run takes the worker. It was then given out in the foreground again.
So a call that is longer than the time between urgent runs never ended, however little time those took. In the simulator, a run with calls of 6 s was refused in its first round after ten minutes, beside a run of about a second every 5 s.

## Fix

A job that has lost a second or more in that way is given out as a background job until it ends. The worker already solves an owner's job in that solver if it has paused it there.

| Option | Verdict |
|---|---|
| Let a call that has been recalled once run to its end | No. An urgent run would miss its deadline for a slow one. |
| Put all the run's later calls in the background | No. A worker has one solver for those, so each would end a waiting run's paused call, and wait for it to stop. |
| Let the worker swap its two solvers, and so lose nothing | Not tried. It changes every recall, also of calls that nobody wants any more. |
| **Only the call that was lost** | Chosen. Nothing changes until a call has been lost. |

A real cluster of two areas had `--solve-floor 4`. Every 3.5 s it got one run with a deadline of 1 s for each worker of an area. These are the calls that a patient run finished in 60 s, in one trial each:

| Workers in each area | Before | After |
|---|---|---|
| 1 | 0 | 12 |
| 2 | 0 | 12 |

**Test.** `TestALongCallIsLostToUrgentRunsOnlyOnce` fails without the fix. `test_a_pre_empted_call_loses_nothing` has the worker's part.

**Cost.** The second try ends any other run's call that is paused on that worker, and may have to wait for the background solver to load. That was not measured.

**What is left.** Each long call can still be lost once. A paused call is lost again if its run moves to another worker or if another waiting run is given that solver.
The hour's run was not repeated, so it is not shown that it would now pass on three cores.
