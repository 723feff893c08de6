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

**Left as it is.** The runbook's test of a dead replica fails if it is run alone, because it expects a version that the tests before it have committed.
