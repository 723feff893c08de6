# T3: Tests that failed through faults of their own

**State:** fixed, but for one suspicion that could not be shown.

| Test | The cause | The fix |
|---|---|---|
| `FuzzReports` | An area that says that it is ahead of the coordinator declines all its runs, as it could by not answering. The test expected the second run to commit. | Only for that report, the second run may instead be refused in that area's name. The report is now among the seeds. |
| `connlimit_test.go` and `logins_test.go` under `-race` | A flag and a counter of the tests were shared between goroutines. | They are atomic. |
| The runbook's test of a dead replica, alone | It expected a version that earlier tests had committed. | It waits for its own stream of runs to commit one. |
| `replicatest.FreeAddress` | Test processes drew from one range of ports, so one could take a port that another had left free between restarts. | Each process has a loopback address of its own. `TestTwoProcessesAreNeverGivenOneAddress` shows it. |
| `TestALeaderHandsOverBeforeItStops` | By reading: a leader that has not yet had an answer to its probes rightly stops without handing over. | The test waits for those answers first. |
| `tests/cluster/test_outages.py` | By reading: one of its periods ended at midnight. | None: it allows for midnight, as described below. |
| `tests/cluster/test_hold.py` | Not shown. It passed on one core that it shared with ten busy loops. | It is unchanged. |

**The cost.** None.

**A second reader** finds these changes as strict. `FuzzReports` excuses one refusal, for one report, and only in the name of the area that sent it. The runbook's test waits only for a first version,
and any error still fails it. The hand-over waits for its precondition, and its assertion is unchanged.

But the change to `test_outages.py` was wrong. A horizon must start at a multiple of its period, so the test passed only between 12:00 and 13:00 UTC. Its next form had whole days
only before noon, which was less strict. It has whole days again, and never needed a change: with the clocks of the nodes and the commands shifted, it passed with midnight falling before each of six of its commands.

`test_carried_flows.py` failed with the clocks set to 2031, since its horizon was in 2030. It and two others are now in 2090, as the chains are.

**One more** failed once on a busy machine. `test_a_dispatcher_can_narrow_a_tie_but_not_widen_it` compares the calls that an area has answered with those that the run has used, and found 34 and 33.
The run had been ended by its 3 s for improvement, which can leave an answer on its way. It now takes its first agreement, and the comparison is as exact as before. On one core both counts were then 22 in each of 12 runs.

A second reader repeated that what-if nine times. The area's count was never below the run's, and never more than one above it. In the test's area the two differed only in runs that the clock had ended, so the
test was wrong, and its replacement is as exact. In the other area they also differed in runs that ended by themselves. The area counts every answer, even one that took no optimisation, as it should
for an operator who looks for abuse. Its documents had called them all solver calls, and now say what is counted.

**`test_a_trace_explains_each_round` depended on the order of the tests.** After a version for its own scenario, its what-if rightly ended in one round. It now has a cluster of its own, with the shared one's
seed and first version, from which that what-if took 41 rounds. Its assertions are unchanged.
A second reader finds it as strict as before: no assertion, limit or seed has changed, and it starts from the state that it had when it ran alone.

**`test_nothing_is_read_without_a_login` failed in one pass of the suite,** and was bound to in one of sixteen. It makes a wrong login by replacing the last character of a right one with `0`.
Secrets had no such character until [L2](README.md#bugs-of-commit-5489f1a) had the client choose them, in hexadecimal. The character is now always another one, and the assertions are unchanged.
A second reader finds it as strict as before.

## The tests that changed from e8838a95 to 61e2ed7e

A reader who wrote none of them read every line that was changed or removed in a test, a fixture or a check. No limit or seed was eased.

| Files | Verdict |
|---|---|
| `relief_test.go`, `pagefault_linux_test.go`, `archive_stories_test.go`, `roundtrips_test.go`, `olddisk_test.go`, `test_model_file.py`, `test_own_solvers_dearest_plant.py`, `test_backups.py`, `test_loading.py` | Stricter. Expected failures became ordinary tests, with more cases. In the last two, a test has another set-up because its old one no longer leads to the fault, and keeps its assertions. |
| `check/day.go`, `planted_test.go`, `planted/build`, `test_generate.py`, `recording.py`, `wiretap.py` | Stricter, by a clause, a compilation, or more cases and messages. |
| `watchdog_test.go`, `doubt_test.go`, `recollections_test.go` | As strict. Each had a test that encoded a bug, or showed one: [H1](h1-endless-calculation.md), [W13a](w13a-old-disks.md), [L19](l19-one-witness-of-the-first-version.md). That a new coordinator need not wait for every area is now shown by the daemon's tests, which need `/dev/shm`. The wait for a first version without a voucher is now expected by an ordinary test. |
| `rolling_test.go`, `trial_test.go`, `identity_test.go`, `lost_write_test.go`, `process_linux_test.go`, `orderly_test.go`, `world_test.go`, `leaving_test.go`, `cluster_test.go`, `scheduler_test.go`, `test_hung_commands.py`, `test_lane.py`, `test_storage.py` | As strict. They have new arguments, imports or words, options that are off by default, the daemon's kind of socket, or reused coroutines. |
| `test_outages.py`, `test_carried_flows.py`, `test_daily_operation.py` | As strict. Only their dates and the length of a period changed. |
| `no-catch-up.patch`, `turned-away-starts.patch` | They plant the same bugs in the present code: see [T9](t9-planted-bugs.md). |
| `check/restores.go` | Wider by one case in which it was wrong: see [T10](t10-a-commands-lost-bound.md). |
| `test_worker.py` | The same assertions, but its solvers now load before they lower their priority: see [B53](b53-ration-before-the-first-slice.md). |
| `test_awkward_studies.py` | Stricter than at e8838a95. One test that was added since then has been loosened: see [W35](w35-price-of-a-scarce-hour.md). |

## Tests that no longer exist

- `test_lane.py` was removed in 67c9328c, with [the what-ifs' own lane](../what-ifs-in-a-lane-of-their-own.md).
