# The time and the failures of `make test`

## The problem

The tests had grown to over twelve minutes on 32 cores, and had not been run on two cores since. One earlier failure could not be
explained, because its output was lost.

## Where the time went

These times are from six cores that other programs were using too.

| Step | Time | What limits it |
|---|---|---|
| Linters | 63 s | Processor time. |
| Go tests | 156 s | The simulations, which use every core. |
| Short fault tests | 308 s | Two tests on real clusters, one after the other. They spend most of their time waiting. |
| Python tests | 653 s | The 1,337 tests add up to about 4,000 s, and at most eight ran at once. The longest took 181 s. |

We had expected the simulations to have a hot spot, but their profile is flat. The slowest Python tests were mostly those whose runs
have a wide gap, and so use all the time that is allowed for finding a cheaper schedule.

## Options

| Option | Result |
|---|---|
| **Run the four steps side by side**, on eight cores or more | Chosen. On the same six cores, with eight Python processes, the whole took 595 s instead of 1,196 s. |
| **Allow sixteen Python processes** on 32 cores | Chosen. We have not timed it, because no idle machine of that size was free. |
| **Limit the search to 3 s** where a test is not about it | Chosen for the benchmark's own test, which had taken 127 to 158 s, and for the test below. The PyPSA test keeps the default, because it compares costs. |
| Fewer simulated schedules, or shorter fault tests | Not tried, because that would make the tests weaker. |

`tests/run` runs the steps. After a failure it keeps their output and the clusters' logs under `build/test-reports`.

## What failed

**The test that adds an area failed on two cores.** Its runs had a deadline of 300 s, so each could search for 75 s, and on a changed grid
three of them did. One wait of 120 s had to cover two such runs. On faster machines the search gave up sooner, which hid this. The service
had behaved as documented, so the test was wrong. Its runs now search for 3 s, like those of the other cluster tests, and its waits and
assertions are unchanged. Somebody else checked the change, and noted that the test no longer changes the grid late in a long search.

**The simulations nearly ran out of time.** On two shared cores they took 541 s, and the fault tests beside them 510 s, of the 600 s that Go
allows a package by default. The simulations now have 30 minutes, which does not affect their verdicts. The fault tests keep their limit, and
on a small machine they now run by themselves.

**A paused replica was woken by another test.** Once the steps ran side by side, `TestADamagedLeaderDoesNotPassItsDamageOn` waited in vain for a leader
to give up on a paused member. The saved log showed that the member had never stopped answering. An area's external program joins its caller's process
group, while its parent stays outside. When the program ends, that group can become *orphaned*, and the kernel then sends SIGHUP and SIGCONT to paused
members. The Python tests of such programs shared a process group with the paused replica. Running that test beside a loop of such programs made it fail
again. The replicas of those tests, and the nodes of the runbook's tests, now have process groups of their own, and the same trial passes. The runbook's
tests had been open to this before the steps ran side by side. No limit, timing, workload or seed has changed.

**A central solve found nothing in two seconds.** A test of the loop law gave its reference that long, which is about what it needs on a quiet machine.
It now has a minute and ends by its gap, so the reference can only be cheaper than before.

**The short fault tests ran out of Go's ten minutes once.** All steps were running side by side on six cores, at a load average of 120 to 150. The first test
kept every promise but took about 556 s, and the second was cut off. That is a failed run. The check of the validator had repeated five central solves, which take
28 s of processor time and which it does not need. It now skips them, and somebody else has checked that it is as strict. The limit is unchanged. This did not
remove the risk, because the next run under a similar load still took 533 s. We have not found where the rest of that time goes. With the steps in turn,
as `make test` chooses on fewer than eight cores, these tests took about 300 s.

**A renewal of a worker's certificate looked like the loss of the worker.** The worker closed its old connection at once, so its gateway counted no worker for a
tenth of a second, and `tieline status` reported an obstacle. The worker now lets its open request end first. In five renewals, 56 of 2,617 looks at the gateway
saw no worker before that change, and none of 2,504 after it. A new test looks throughout a renewal.

**Left as it is.** The runbook's test of a dead replica fails if it is run alone, because it expects a version that the tests before it have committed.

## Twenty-four minutes

At 01ec76e4 the suite had 4,543 Python cases, and took 24 minutes on 14 cores. One run of those cases on 22 processes, beside other work, showed
that most processes had finished after 400 s. Three groups, each pinned to one process, went on.

| What limited it | Before | Change | After |
|---|---|---|---|
| The page's tests were one group. | Over 1,000 s | Only those that share a cluster are grouped. | Not timed alone |
| So were sixteen files of PyPSA tests, which share nothing. | 525 s | No group | Not timed alone |
| The search for private markers made 32 NumPy calls for each of millions of tiny layers. | 517 s for its file | It searches the distinct layers as one text. | 159 s |
| Where Python may not write bytecode, every command compiled the sources again. | 0.45 s for `tieline --version` | `make install` compiles them. | 0.27 s |
| All four steps shared every core, and the fault tests judge seconds. | | Steps that run side by side have cores of their own. | |

What is left is processor time, and its profile is flat. In a sample of the cluster tests, most of it went to starting solver processes and commands.
The Go tests take 1,800 core-seconds. Forking the solvers from one loaded process would gain most, and is a change to the product.

**Not done.** Some rehearsals end their searches by counted work (`floors_only`). The others still go by processor time.

**What failed.** Grouping `test_starting_state.py` showed that one of its tests passed only as its cluster's first. It now begins from a known flow.
The profile ran at the lowest priority, which failed six tests that compare priorities.

## All the runs

Other programs were using the same cores in every run. Before these, the Go tests and the Python tests each passed once by themselves.

| Commit | Cores | Steps | Time | Failures |
|---|---|---|---|---|
| 1dc32ce, fresh clone | 2 | In turn | 46 min | The test that adds an area |
| 9e59787 | 6 | In turn | 20 min | None |
| d0f08a4 | 6 | Side by side | 10 min | None |
| d243a45 | 6 | Side by side | 11 min | The paused replica |
| d243a45, fresh clone | 2 | In turn | 44 min | None |
| dbfd192 | 6 | Side by side | 14 min | The central solve, and the fault tests' time limit |
| 6e8b651, with the shorter check | 6 | Side by side | 13 min | None |
| d503a6e | 32 | Side by side | 4.6 min | The renewal, and the test after it |
| aebb2a37 | 18 | Side by side | 18 min | A port that stayed taken ([T15](bugs/t15-port-held-by-a-child.md)) |
| aebb2a37, fresh clone | 2 | In turn | 60 min | None |
| 794185ae | 18 | Side by side | 13 min | Two tests, by an import that broke the layers |
| b3f13728 | 18 | Side by side | 14 min | The same two. The import was mended in 11456e81. |
| e8dcc11b | 18 | Side by side | 11 min | None |
| e8dcc11b | 12 | Side by side | 12 min | None |
| 3115b814 | 12, shared with the race detector | Side by side | 25 min | [The short fault run](promise-checks.md#runs-by-others-since-the-fifth-check), probably through overload |
| 4c4ef3d7, in CI | 32 | Side by side | 16 min | A trace's last round ([T16](bugs/t16-last-round-of-a-trace.md)) |
| 4c4ef3d7 | 12 | Side by side | 19 min | None |
| 8a74fe37 | 12, shared with other tests | Side by side | 18 min | [The short fault run](bugs/b23-restarts-under-overload.md#what-is-left-of-p65), through overload |
| 08013ec8, ccd07f8c | 12 | Side by side | 16 and 14 min | A format, a planted bug's patch and a test of `status`, which had not followed two fixes. All were mended in 62a9cd07. |
| 4303621d, 0485f6c6, 442e211a twice, d02f3475 | 12 | Side by side | 11 to 14 min | None |
| 62a64af9 | 12 | Side by side | 15 min | One story of the simulator, in which a slot committed before a run by hand. It failed 20 times in 20 there, and never in 1,500 once [that commit's change to a recovery](bugs/h35-restore-after-areas-left.md#the-fix-is-undone) was undone. |
| d001542b | 32, with 18 Python processes | Side by side | 9 min, installed already | None |
| cffa3ee6, fresh clone | 12, shared with the race detector | Side by side | 28 min | None |
| After the stated facts, fresh clone | 14 | Go beside the fault tests, then Python | 21 min, installed already | The swapped tie, and two tests' types |
| 5455b8ee, fresh clone | 32 | Side by side | 10.3 min, installed already | A page's format. Python took 618 s on 21 cores, Go 461 s on six, and the fault tests 206 s on five. |

The runs between d503a6e and aebb2a37 are not listed. **Ten passes in a row have not been reached.**
