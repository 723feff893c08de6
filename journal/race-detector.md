# The simulator under the race detector

With `go test -race`, the simulator's package once held over 40 GB, and had not ended after an hour on two cores.

**The memory was a leak, but not the product's.** In `TestSchedules` the live heap stayed at 2 MB while the process grew by 20 MB a second. The simulator runs each task as a coroutine of `iter.Pull`.
Go 1.26 tells its race detector when a goroutine ends, but not when a coroutine does, so the detector kept the state of every one.

The simulator now keeps its coroutines for the next schedule. The same test then levelled off at 345 MB. `TestASimulationReusesTheCoroutinesOfEarlierOnes` fails without that.

**The time is the size of the work.** Under the detector 200 seeds of `TestSchedules` took 15 s on one core, so its usual 10,000 need about a quarter of an hour of one, and the other kinds of schedule need their share. The whole package
passed with `-schedules 200` in eight minutes on one core, with at most 560 MB and no race.

`TestTheLargestFilesAndPlanCanBeInstalled`, which timed out in the same run on shared cores, passed under the detector in 10 s on two cores of its own.

## The last run

At 4130c61f, `go test -race` was run on every package but `tests/faults` itself. It reported no data race. The simulator's package, with all its seeds, was stopped after 38 minutes, most of them on two cores, so it has **no verdict**.

`TestHistoryIsDroppedAndFollowersShrinkWithinOneTerm` **failed** after 226 s, because a call had no answer from a majority in time. A whole `make test` shared its twelve cores. There was no witness, so overload is not proven to be the cause,
and the run counts as failed. Run once more under the detector, alone on four cores, it passed in 17 s. The other packages before the simulator's passed.
