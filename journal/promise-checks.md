# The check of the promises, before and after the review's fixes

Readers who had written none of the code recorded what clients sent and got back while nodes failed under load, and judged each record
against [the list of promises](../tests/faults/PROMISE-LIST.md). Every node was its own process, on one machine that had other work on its other cores.
A witness on the run's cores noted any wake-up, and in the later runs any sync of a file, that took over 0.25 s. It noted nothing, except where a verdict says so. It runs at normal priority, so it cannot show that
a what-if's solver, which gets only idle time, was starved.

These are all their runs, the failed and the interrupted ones too, and then [those of the fixes' authors and second readers](#runs-by-others).
`faults run` is `go run ./tests/faults run FOLDER`. `recorder` is the review's own recorder,
which shares no code with the harness and is not in this repository. Its switch `--fixed` makes it expect what W3 and L6 have changed.

## At 5489f1a

These show that the checks can see the known bugs.

| Command | Cores | Verdict |
|---|---|---|
| `recorder --timed --events --hold --workers 1 --remove-ties --seconds 200` | 6 | **Failed.** P65: a what-if was late, by B6 or [for want of workers](#one-worker-that-is-mostly-down). P26: the recorder's own mistake. |
| `recorder --replicas 5 --day priced-shortage --events --flips --seconds 200` | 6 | **Failed.** P72: a replica exited (H13). |
| `recorder --timed --trips --events --period-seconds 15 --seconds 200` | 6 | All kept. |
| `faults run --hanging-disks --storm 0 --faults 1 --versions 1 --stories hung-leader-disk,hung-follower-disks` | 6 | **Failed:** *atomic*, *one outcome*, *available* (H3). |
| `faults run --day --storm 0 --faults 5 --versions 1 --stories absent-archive` | 6 | **Failed:** *prompt*, by one read of 5.7 s, beside a build on the same cores. |
| `faults run --day --unmounted-archive --storm 0 --faults 1 --versions 1 --stories absent-archive` | 3 | **Failed:** *atomic*, *archived* (L1). It was stopped while it read back. |
| `faults run --late-copies --storm 2 --faults 20 --versions 15 --stories every-leader,blackout` | 3 | **Failed:** *carried* (W1), *outages* (L2). |
| `faults run --hold --bids-only --storm 1 --faults 20 --versions 10 --stories held-under-load,held-between-runs,every-leader` | 3 | All kept, so the kind got a new story. |
| `faults run --hold --bids-only --storm 0 --faults 1 --versions 1 --stories failover-before-decision` | 3 | **Failed:** *survives* (H5). |
| `python -m tests.chains --seeds 0:30 --jobs 2 --deadline 20` | 6, shared | **Failed:** 24 of 30, one of them only for want of processor time. |

## With the fixes

| | Commit | Command | Cores | Verdict |
|---|---|---|---|---|
| | unfinished fixes | `python -m tests.chains --seeds 0:66 --deadline 20`, in two parts | | **Failed:** 6 of 66, two by bugs in the fixes and four by the chains' own. |
| | 8ca28e5 | `python -m tests.chains --seeds 0:200 --jobs 5 --deadline 30` | 3 | **Failed:** 3 of 200. See [T4](bugs/t4-blind-spots.md). |
| 1 | 8ca28e5 | `faults run --late-copies --storm 2 --faults 20 --versions 15 --stories every-leader,blackout` | 3 | **Failed:** *one outcome*, *passed hours*. They forbade what B14 requires, and were [replaced](bugs/t4-blind-spots.md). The record passes the new ones. |
| 2 | 8ca28e5 | `faults run --hanging-disks --storm 0 --faults 1 --versions 1 --stories hung-leader-disk,hung-follower-disks` | 3 | All kept, in 56 versions. |
| 3 | 8ca28e5 | `faults run --day --unmounted-archive --storm 0 --faults 3 --versions 1 --stories absent-archive` | 3 | All kept, in 40 versions. |
| 4 | ea6acef | `go test ./tests/faults` | 3 | Passed. |
| | ea6acef | `python -m tests.chains --faults --seeds 1000:1003 --jobs 1` | 3 | All three passed. It was stopped during a fourth. |
| 5 | ea6acef | `recorder --fixed --timed --trips --events --remove-ties --period-seconds 15 --seconds 180` | 3 | **Failed.** P65: two what-ifs were late. They began again at each failover, which is B17 and has been fixed. |
| 6 | ea6acef | `recorder --fixed --replicas 5 --day priced-shortage --events --flips --offers --seconds 150` | 3 | **Failed.** P65: two what-ifs were late. See below. |
| 7 | ea6acef | `faults run --hold --bids-only --storm 0 --faults 1 --versions 1 --stories held-under-load,held-between-runs,failover-before-decision` | 3 | All kept, in 38 versions. |
| | 509f417 | `python -m tests.chains --seeds 96,127,130,0,1,2,3 --jobs 4` | 3 | All seven passed. |
| 8 | cd0ad02 | As run 5 | 6 | All kept: 7,144 calls, 142 faults, 27 versions. B17 was not yet fixed, and one what-if took 120 s of its 150. |
| 9 | f3cda17 | As run 6 | 6 | All kept: 12,153 calls, 151 faults, 53 versions. |
| 10 | 33625b9 | `make faults-events` | 6 | **Failed:** *feasible*, *bounded*, *deadline*, *survives*. See below. 148,481 calls, 362 faults, 245 versions. |
| 11 | ec7a9b6 | `make faults` | 6 | **Interrupted** for want of time, after 432 of its 500 faults, 92,725 calls and 236 versions. So nothing was read back, and three runs were left open, which *atomic* (212) and *one outcome* (3) report. The other checks found nothing. Six syncs took 0.25 to 0.5 s. |
| 12 | f210859 | `make faults-events` | 6 | All kept: 162,633 calls, 366 faults, 197 versions. One sync took 0.29 s. |
| 13 | 77a82a8 | `make faults-flips` | 6 | All kept: 73,129 calls, 256 faults of which 225 were flips, 181 versions, 9 what-ifs evaluated. |
| 14 | 4b3ee10 | `make faults-day` | 6 | All kept: 127,536 calls, 365 faults, 182 versions. |
| 15 | 4b3ee10 | `recorder --fixed --timed --events --hold --workers 1` | 6 | **Failed.** P65: two what-ifs were late. [See below](#one-worker-that-is-mostly-down). 9,331 calls, 173 faults, 4 versions. |
| 16 | 4b3ee10 | As run 5 | 6 | All kept: 7,175 calls, 156 faults, 28 versions. |
| 17 | 4b3ee10 | `recorder --fixed --slow 0.4 --areas 4 --networks all --reactances` | 6 | All kept: 12,176 calls, 227 faults, 20 versions. |
| 18 | 77a82a8 | As run 6 | 6 | All kept: 11,139 calls, 156 faults, 24 versions. |

Runs 8 and 9 do not cancel runs 5 and 6: they had twice the cores. Beside runs 10 and 11, small tests used one of the six cores. Beside runs 12, 13, 16 and 17, a few builds and small tests used the same cores.

Runs 13 to 18 are of that check's final code: 77a82a8 and 4b3ee10 differ from b5bd267 only in this file. `make faults` itself was run to its end only in [the second check](#the-second-check).

### What-ifs on busy cores

The recorder has two dispatchers, and each waits for its run. Within the first 12 s both had started a what-if, and those had only 4 and 8 rounds when their 150 s were over.
Solver calls that usually take 0.05 s took up to 33 s. That fits solvers which get only idle time, on three cores that twenty replicas also used, but no witness shows it, so the run counts
as failed. In run 9 no what-if took over 20 s. A what-if has no share of a machine that is never idle.

[The day with events on four cores](#runs-by-others) failed in the same way: what-ifs had 10 to 17 rounds in ten minutes, while 170 versions were committed. That is [B20](bugs/b20-what-ifs-on-a-saturated-machine.md), which has since been fixed.
The fix of B6 gives a what-if its turn at a worker, but not at a processor.

### One worker that is mostly down

In run 15 two what-ifs had 18 and 23 rounds when their 150 s were over. Their solver calls mostly took under half a second, so this does not look like B20. The recorder stops an area's only worker
for 8 to 18 s at a time, and all three workers were running for only 20 s and 24 s of those 150, in which there were also about 100 faults. So the condition of P65 seldom held.
The workers' logs later showed that it held for even less: a worker needs 3 to 4 s to load its solver, so all three could solve at once for 7.3 s and 7.8 s, and never for more than 3.4 s on end.
The solver for what-ifs is loaded only at the first such job, which took about 2 s more from each. With every worker up, two such what-ifs made 27 rounds in 5 to 7 s, and needed 34 and 37.
The run still counts as failed, and was not repeated. Other programs' priorities on the machine were changed by mistake in its first minute or so.
The same kind of run failed in the same way at 5489f1a, where the workers were all running for 19 s.

### The day with events

The four failures come from two bugs in the fix of B14.

- ***Feasible* and *bounded*:** the horizon had rolled past three what-ifs while they were queued, so each took its past from the version that was the latest at its submission.
  But their inputs named a later version as `base_version`, with a `back_to_version` that nobody had asked for. That accounts for all 22 violations and the false bound. Audited again against the
  version of their submission, all three plans are valid and their bounds hold.
- ***Deadline* and *survives*:** four plain runs were accepted with a deadline at the end of their first open period, and then chose their past again after a roll. They gave up that period
  but kept its deadline, and three missed it.

The harness was first changed to excuse both (9da54e4). That was undone, since it is the system that should change. It did in baad947: see [B14](bugs/b14-horizon-moved.md).
One what-if in run 10, submitted before the first version, took 509 s of its 600.

Run 12 is the same day with that correction, and with checks as strict as in run 10. Nine plain runs in it followed a roll, and 21 what-ifs were evaluated.

## Runs by others

These were made by those who wrote or attacked the fixes, mostly on busy cores and with no witness. They are not part of the independent check.

| Commit | Command | Cores | Verdict |
|---|---|---|---|
| Successive fixes of W1 | 128 chains, in three batches | 4 | **Failed:** 10. Five were W3 before its fix, one a bug in W1's fix (seed 1128, since fixed), and four the chains' own. |
| Successive fixes | 91 shortened chains, in [other settings](bugs/w1-carried-state.md) | | Passed. Other chains with Egret stopped at its start-up categories, which is B18. |
| 81400aa | The story `lossy-leader`, 15 times ([B16](bugs/b16-hand-over-under-loss.md)) | 2 | All kept. |
| 39296dc, b319437 and one before it, 5ca1027, b5bd267 | `go test ./tests/faults`, the short runs of `make test` | | The short runs passed. At 5ca1027 the package failed, because a planted bug's patch no longer applied. |
| 0ee8a41 | `faults run --storm 0 --faults 1 --versions 1 --stories gateway-leader-from-coordinator,coordinator-leader-from-area,no-coordinator-reaches-all,random-cuts,late-news,island` | 3 | All kept: 25,378 calls, 46 versions. |
| 0a19a87 | `go test ./tests/faults`, within the whole suite | 7, overloaded | **Failed:** *available*, with no commit for two minutes. That ended the run before its read-back, which *atomic* and *one outcome* report. Solver calls were ten times slower than usual, but there was no witness. |
| 9fd388cc | `go test ./tests/faults`, within the whole suite | 9, overloaded | **Failed:** *available*, with no commit of a new run for two minutes, and so *atomic* and *one outcome* for want of the read-back. No leader was lost. See [B54](bugs/b54-publishing-runs-behind-what-ifs.md). |
| With the fix of B54 | `TestPromisesHoldUnderFaults` alone, once | 3, on a busy machine | All kept: 30 versions, and two what-ifs evaluated. The load was another, so this does not replace the run above. |
| baad947 | `make faults-events`, by the author of that commit | 4 | **Failed,** and was interrupted after 22 minutes. *Survives*: six what-ifs missed ten minutes, and none was evaluated. *Prompt*: one refusal came 2.09 s after its deadline, which was later diagnosed as [B35](bugs/b35-round-trips-before-a-refusal.md). *Atomic*, *feasible*, *one outcome*, *once a slot*, *admission* and *revoked* failed too, in ways that fit the interruption. |

Five planted bugs had to be planted anew in the changed code, and each was then tried with `tests/faults/planted/catch`. Such a run is meant to fail.

| Planted bug | Verdict |
|---|---|
| `area-guesses` | Caught. |
| `unchecked-comparison`, `plans-the-past`, `rewrites-passed-hours` | Each broke the check that it should, but each run was **interrupted**, two of them on overloaded cores, and broke other checks too. |
| `archive-drops-plans` | Caught by *archived* in the fourth run, which also broke *prompt* 12 times. That was **not diagnosed**. In the first the new read-back stopped the bug, and the cluster stalled. The second, of a new patch, was interrupted: it broke *durable* and *linearizable*, but not *archived*. The third was interrupted on overloaded cores. |

## The second check

Another reader, who wrote none of the code, repeated the check while the remaining bugs were being fixed. Each run had its target's own arguments, six cores to itself, and the newest
commit at its start. None was interrupted or repeated, and the witness noted nothing.

| | Commit | Command | Faults | Versions | What-ifs evaluated | Calls | Verdict |
|---|---|---|---|---|---|---|---|
| 19 | e861da4 | `make faults` | 591 | 410 | 29 | 113,877 | All kept. |
| 20 | 881a0bb | `make faults-pool` | 374 | 124 | 277 | 123,019 | All kept. |
| 21 | 249c162 | `make faults-hold` | 372 | 270 | 15 | 77,917 | All kept. |
| 22 | d080b63 | `make faults-clocks` | 150 | 275 | 17 | 66,951 | All kept. |
| 23 | 0568e82 | `make faults-partitions` | 55 | 248 | 17 | 57,835 | All kept. |
| 24 | 3eed0b0 | `make faults-bids` | 91 | 56 | 5 | 17,582 | All kept. |
| 25 | c2acf0c | `make faults-loops` | 107 | 26 | 3 | 51,952 | All kept. |
| 26 | bfe03dc1 | `make faults-archive` | 19 | 81 | 7 | 33,204 | All kept. |
| 27 | b1eb9c5d | `make faults-disks` | 61 | 245 | 14 | 60,955 | All kept. |

This reader did not run `faults-slow`, `faults-held-bids`, `faults-copies`, `faults-chains`, `faults-day`, `faults-events`, `faults-flips`, `faults-restores` and `faults-hostile`, nor the recorder.

In run 23 the harness's clock gave over 5 s for five of the six hand-overs under loss. It waits for the lossy replica's reply too. By the replicas' logs, each successor's term began 2.2 to 3.6 s after the fault.

These runs were made meanwhile by those who wrote the fixes or the stories, and are not part of the independent check. [T4](bugs/t4-blind-spots.md) has the new stories' runs at 5489f1a, which are meant to fail.

| Commit | Command | Cores | Verdict |
|---|---|---|---|
| e861da4 | As run 6 | 3 | All kept, in 11 versions. |
| An unfinished fix of B20 | As run 6, and as run 5 | 3 | All kept, in 26 and 37 versions. |
| 26765f4 | `make faults-events` | 6 | **Failed:** *available*, by [B25](bugs/b25-stop-in-an-election.md), which has since been fixed. That ended the run early, and *atomic*, *one outcome*, *once a slot*, *admission* and *revoked* failed too. |
| Unfinished stories | The stories of restores, and those of hostile parties, once each | 6 | The first **failed** *one outcome*, by [the checker's own mistake](bugs/t4-blind-spots.md). The second kept all. |
| c4a1a28 | The stories of partitions, as at 0ee8a41 | 3 | All kept, in 36 versions. |
| 370d71f | `make faults-restores`, `make faults-hostile` | 6 | All kept, in 63 and 90 versions. |
| 87af090 | `faults run --events --faults 60 --versions 30` | 3 | **Interrupted** before its read-back, and so [failed](bugs/b20-what-ifs-on-a-saturated-machine.md) five checks. |
| 370d71f | `make faults-events` | 6 | **Failed:** *outages*, by [B26](bugs/b26-outages-for-a-queued-what-if.md), which has since been fixed. |
| 370d71f, with an edit for B26 made meanwhile | `python -m tests.chains --faults --seeds 1000:1004 --jobs 2` | 4 | All four passed. |
| With the fix of B26 | `make faults-copies` | 6 | All kept, in 42 versions. |
| b1eb9c5d, with the fixes of B25 and B26 | `make faults-events` | 6 | **Failed:** *prompt*, by one refusal that came 3.64 s after a deadline of 0.6 ms. The cores were saturated, and the run needed twelve round trips of about 0.3 s to be stored and read. That is [B35](bugs/b35-round-trips-before-a-refusal.md), which has since been partly fixed. All else was kept: 159,544 calls, 365 faults, 211 versions. The witness noted a wake-up and a sync of 0.27 s, 95 s and 7 s before. |
| aecf1e49, with that fix | `faults run --events --storm 1 --faults 30 --versions 15 --stories every-leader` | 3, overloaded | **Failed:** *prompt*, by a refusal that was 3.52 s late (B35) and an overview that took 5.2 s, and *once a slot*, by a slot that was missed when the store gave no answer in time. All three came in the first 35 s, when the median read of a schedule rose to 1.05 s. There was no witness. All else was kept: 27,379 calls, 31 versions. |
| 5c160f96 | `make faults-slow` | 6 | All kept: 128,238 calls, 304 faults, 146 versions, 15 what-ifs evaluated. Two syncs took up to 0.3 s. |
| fe303640 | `make test`, with its short fault runs | 12 to 18, busy | Passed. Three syncs took up to 0.41 s. |
| fb911a40 | `go test -race`, without the fault runs | Shared | **Failed:** `TestTheLargestFilesAndPlanCanBeInstalled`, by a call to the store that timed out. There was no witness, so the cause is not proven. The simulator's package **failed** too: it reached its limit of an hour on two cores, with over 40 GB of memory, so its later tests did not run. No race was reported. The memory was [a leak in the race detector](race-detector.md). |

The checker of 26765f4 judged the records of runs 1 and 12 again, and the corrected one that of the unfinished stories of restores. All three keep every promise.

The new stories were also run at 5489f1a, on three shared cores, to show that they can see the known bugs.

| Story or command | Verdict at 5489f1a |
|---|---|
| `lying-replica` | **Failed** nine checks, among them *atomic*, *durable* and *stays up*. |
| `revoked-replica` | **Failed** eleven checks, among them *atomic*, *durable* and *impostors*. |
| One revoked worker | All kept, so the story got 16 workers. |
| `revoked-workers` | **Failed:** *available*, *atomic*, *one outcome*. |
| `forged-name` | **Failed:** *stays up*, *available*, *one outcome*. |
| `restore-after-commit` | **Failed:** *atomic*, *durable*, *whole*, *linearizable*, *numbered*, *honest errors*. |
| `python -m tests.chains --faults --seeds 1000:1002 --deadline 20` | Both **failed**, by a broken ramp and a false bound. |
| The simulator's schedules with offers, and with a lying replica | Both **failed** (S2, S4). |

## The third check

A third reader, who wrote none of the code either, ran other kinds once those fixes had been merged. Each run had its usual arguments, six cores, and the newest commit at its start.
Two ran side by side, on different cores. None was interrupted or repeated. The witness noted nothing. The machine's host took up to 37% of its processors' time
during runs 31, 33 and 34, and up to 10% during the last two. That was not measured earlier.

| | Commit | Command | Faults | Versions | What-ifs evaluated | Calls | Verdict |
|---|---|---|---|---|---|---|---|
| 28 | 4204ead8 | The recorder, as run 6 | 142 | 32 | 9 | 9,292 | All kept. |
| 29 | 4204ead8 | The recorder, as run 15 | 167 | 13 | 4 | 9,379 | **Failed.** P65: one what-if was late. See below. |
| 30 | 4204ead8 | `make faults-day` | 367 | 199 | 56 | 123,308 | All kept. |
| 31 | dba2d208 | `make faults-events` | 365 | 220 | 40 | 149,014 | All kept. |
| 32 | 58b36296 | The recorder, as run 5 | 159 | 25 | 7 | 7,198 | All kept. |
| 33 | 58b36296 | `make faults-hostile` | 29 | 73 | 7 | 24,470 | All kept. |
| 34 | 58b36296 | `make faults-restores` | 36 | 58 | 5 | 30,893 | All kept. |
| 35 | 58b36296 | `make faults-held-bids` | 62 | 67 | 6 | 29,386 | All kept. |
| 36 | 49694461 | `make faults-copies` | 65 | 43 | 4 | 30,107 | All kept. |

Runs 31 to 36 are of the same daemon and Python package: their commits differ only in documents and in one test. Run 31 is the first full day with events since the partial fix of
[B35](bugs/b35-round-trips-before-a-refusal.md). It does not cancel the short run that failed with that fix on three cores.

This reader did not run `make faults`, nor the kinds of runs 20 to 27, `faults-slow`, `faults-flips` or `faults-chains`. `faults-flips` was last run at 77a82a8, before these fixes.

### One worker that is mostly down, again

In run 29 a what-if had 33 rounds and a mismatch of 0.65 MW when its 150 s were over. In that time there were 108 faults and 17 terms of the coordinator. By the record and the workers' logs, all three areas had a
loaded solver at once for 7.3 s, and one for what-ifs for 5.0 s. Only one of those spells lasted over 1.5 s, and in its 3.4 s the run went from round 12 to round 31. No new leader resumed it from an earlier round than the one before.
So the condition of P65 seldom held, [as in run 15](#one-worker-that-is-mostly-down).

The system's own share is unchanged. The solver for what-ifs is loaded only at the first such job, which cost 2.3 s of the 7.3. One such load took 15 s, while another area could not solve either.
The run counts as failed. This kind of run has now failed all three times, at 5489f1a, 4b3ee10 and 4204ead8.

## The fourth check

A fourth reader, who wrote none of the code, repeated the check at e8838a95, and then on the fixes that followed. The machine's other cores were busy, with a load average of up to 119, and
its host took up to 27% of the processors' time during the first two runs. None was interrupted or repeated. The witness noted one sync of 0.26 s, in run 38.

Two sets of clients are new. Like the recorder, whose cluster they use, they are not in this repository.

- **The desk** has the recorder's faults, and spells in which a group lacks a minority, its majority or its workers. Meanwhile it gives the commands that people type. Two operators revise one file while a third books and ends
  its outages, two dispatchers do that for ties, and others export, compare, report, trace, back up and ask for the status. Every figure is held against the version that it names, and every change against its exit status.
- **The crashes** attack [the fix of B19](bugs/b19-dead-and-crashed.md). Under a stream of writes, one replica of three is dead while a second is killed, and comes back with its own disk or an older one.

| | Commit | Command | Cores | Faults | Versions | Calls | Verdict |
|---|---|---|---|---|---|---|---|
| 37 | e8838a95 | `make faults-events` | 6 | 366 | 199 | 151,021 | All kept. 43 what-ifs were evaluated. |
| 38 | e8838a95 | The recorder, as run 6 | 3 | 104 | 9 | 7,472 | All kept. |
| 39 | 8507d20e | `tests/faults/full-size FOLDER 2 60 6` | 6 | 38 | 9 | 19,173 | All kept. This only rehearsed the script, and says nothing of [H17](bugs/h17-unexplained-failures.md). |
| 40 | 62eb0b71 | The recorder, as run 15 | 6 | 179 | 14 | 9,622 | **Failed.** P65: one what-if was late. See below. |
| 41 | 62eb0b71 | The desk | 6 | 142 | 22 | 470 commands | **Failed** P31 as it was first judged. See below. All else was kept. |
| 42 | 224e14ba | The crashes | 6 | 229 | 3,583 revisions | 25,224 | All kept. After 35 crashes beside a dead replica, writes went on within 4.5 s. None of 38 older disks was joined with. |
| 43 | 8c676139 | `faults run --storm 2 --faults 100 --versions 30 --stories forgetful-majority,orderly-restart,lost-majority,bad-blackout,restore-after-commit,lying-replica` | 6 | 103 | 110 | 35,250 | All kept. |
| 44 | ee40e102 | The desk, with five replicas, priced shortages and another seed | 6 | 131 | 32 | 380 commands | **Failed** P31 as it was judged. See below. All else was kept. |

Runs 39 to 41 also had the script of run 39, which changes nothing in the system. This reader ran no other `make faults*` target.

**Run 40** had the fix that loads a worker's solver for what-ifs at its start, which 8ea1ab93 has since undone. A what-if had 21 rounds when its 150 s were over, in which there were 106 faults and 19 terms of the coordinator. All three areas had a loaded
solver at once for 12.4 s, and never for more than 3.4 s on end. No new leader resumed it from an earlier round than the one before. So [again](#one-worker-that-is-mostly-down) the condition of P65 seldom held.
The run counts as failed, and this kind has now failed all four times.

**The desk's check of traces was wrong twice.** It first wanted the rounds numbered without gaps, but side branches have their own numbers, and a round that never finishes has no line. Each of the ten gaps in run 41 is in a run
that negotiated again as often. So the check now wants consecutive lines, every earlier trace to be the start of the final one, and no more gaps than that. Run 41 passes it. In run 44 one trace
begins at round 2, because the leader was paused before the last answer of round 1 had been made. No finished round was missing in either. The documents now say that numbers can be skipped.

**The crashes are a weak check of lost writes.** With a build that does not compare a disk with its mark, a run of 88 faults lost none. Its logs do show the bug:
4 of 15 older disks were joined with. That count, and not the clients' record, is the evidence in run 42.

### The planted bugs

All sixteen of `make planted` were tried at e8838a95, one at a time on three cores, with no witness. Fourteen were caught. One did not compile and one was **missed**, and both were caught [once they had been mended](bugs/t9-planted-bugs.md).

Three of those runs also broke *prompt*, which their bugs do not explain. In `plans-the-past` six reads took just over 5 s, while four replicas restarted and a build ran on the same three cores. The runs of `deleted-scenario-runs`
and of the mended `turned-away-starts` shared three cores by mistake, and had 84 and 20 late replies. The first of those two also broke *once a slot* four times. Overload is the likely cause, but it is **not proven**.

## The fifth check

A fifth reader, who wrote none of the code, repeated the check on the fixes that had been merged since the fourth. The machine's other cores were busy, with a load average of up to 215, and its host took up to 10% of the processors' time.
The witness noted nothing. Run 49 had none.

| | Commit | Command | Cores | Faults | Versions | What-ifs | Calls | Verdict |
|---|---|---|---|---|---|---|---|---|
| 45 | 5eeb10cb | The recorder, as run 6 | 3 | 79 | 0 | 2 | 7,326 | **Failed.** P65: two publishing runs and a what-if were refused after 150 s. See below. |
| 46 | 189de89f | `make faults-restores` | 6 | 36 | 56 | | 27,131 | **Failed** *bounded* as it was first judged, through [a fault in the harness](bugs/t10-a-commands-lost-bound.md). The same record keeps every promise once that is mended. |
| 47 | 6e571291 | `make faults` | 6 | 589 | 361 | 27 | 134,651 | All kept. |
| 48 | 6e571291 | `make faults-pool` | 6 | 374 | 121 | 156 | 125,093 | All kept. |
| 49 | 6e571291 | `make faults-chains`, its first 6 seeds of 24 | 3 | | 52 | 15 | | All passed, with 17 forced trips and 6 restores. |
| 50 | 2bdc0caa | `make faults-bids` | 3 | 91 | 44 | 3 | 25,968 | All kept. |
| 51 | 2bdc0caa | `make faults-held-bids` | 3 | 62 | 45 | 3 | 30,237 | All kept. |
| 52 | 2bdc0caa | The recorder, as run 6 | 6 | 164 | 39 | 14 | 12,558 | All kept. |
| 53 | 2bdc0caa | `make faults-hostile` | 6 | 29 | 77 | 2 | 23,274 | All kept. |
| 54 | 204759fd | `make faults-archive` | 6 | 19 | 77 | | 38,382 | All kept. |

Three more starts never reached a fault. One of run 52's kind was stopped while its nodes started, because its cores were needed. Two of run 54's kind were begun in one folder by mistake, so neither cluster came up.

**Run 45** had 26 nodes on three cores, which were saturated. Commands that take a second in run 52 took up to 55 s, and several restarted workers' solvers took over a minute to load, while workers were killed or stopped every few seconds.
So some area had no solver for most of the time. No wrong answer was given. Run 38, at e8838a95 on three cores, was nearly as slow, with commands of up to 50 s, but committed 9 versions.
Run 52 was made to see whether the fixes had made the system dearer to run, and shows no sign of it: run 28 had 32 versions on as many cores. But it does not replace run 45, which **counts as failed**, and the two builds were not compared on three cores in like conditions.

**Not run:** `make faults-disks`, for lack of time, and every other target. So the closing of a frozen replica's connections met no hanging disk here. Only run 54 has [the sharpening of prices](bugs/w41-prices-near-a-step.md)
and [B53's change to the ration](bugs/b53-ration-before-the-first-slice.md). No run has anything after 204759fd, such as [the fix of B54](bugs/b54-publishing-runs-behind-what-ifs.md), which changes who gets a worker.

Two more runs were made afterwards, on a build that has all those fixes, by somebody who had written none of them. The witness noted nothing, although the host took up to 18% of the processors' time.

| | Commit | Command | Cores | Faults | Versions | What-ifs | Calls | Verdict |
|---|---|---|---|---|---|---|---|---|
| 55 | 953f7789 | `make faults-disks` | 6 | 61 | 199 | 6 | 57,520 | All kept. |
| 56 | 953f7789 | `make faults-events` | 8 | 365 | 196 | 19 | 135,555 | All kept. |

A first start of each had a mistyped option, and began no cluster. At the same commit, all 110 of the review's scripts said that their bug was gone.

## The sixth check

A sixth reader, who wrote none of the code, added P235 to P251 to the list, and repeated the check at aebb2a37, and then in part on the fixes that followed. In these runs the witness noted wake-ups and syncs of over 0.5 s, and not of over 0.25 s as before.

| | Commit | Command | Cores | Faults | Versions | What-ifs | Calls | Verdict |
|---|---|---|---|---|---|---|---|---|
| | aebb2a37 | `tests/faults/full-size FOLDER 40 540 48` | 32, idle | | | | | **No verdict.** The machine was stopped after about ten minutes, and the record was lost. |
| 57 | aebb2a37 | The same | 32, idle | 214 | 16 | 5 | 77,932 | All kept. |
| 58 | aebb2a37 | The recorder, as run 6 | 6 | 151 | 57 | 19 | 12,353 | All kept. |
| 59 | aebb2a37 | `make faults-copies` | 6 | 65 | 40 | 4 | 28,716 | All kept. |
| 60 | aebb2a37 | `make faults-loops` | 6 | 91 | 27 | 1 | 34,467 | All kept. |
| 61 | aebb2a37 | `make faults-day` | 6 | 366 | 194 | 18 | 110,620 | All kept. |
| 62 | aebb2a37 | `make faults-slow` | 4 | 304 | 119 | 7 | 110,849 | All kept. |
| 63 | aebb2a37 | `make faults-clocks` | 4 | 150 | 259 | 8 | 69,834 | All kept. |
| 64 | aebb2a37 | `make faults-partitions` | 4 | 55 | 239 | 12 | 64,417 | All kept. |
| 65 | aebb2a37 | `make faults-flips` | 4 | 256 | 183 | 7 | 60,599 | All kept. |
| 66 | aebb2a37 | `make faults-hold` | 4 | 372 | 235 | 14 | 73,805 | All kept. Thirteen versions held an area. |
| 67 | 38b4024f | `make faults-pool` | 4 | 374 | 116 | 160 | 124,390 | All kept. |
| 68 | fd470c89 | `make faults-hostile` | 4 | 29 | 91 | 4 | 26,291 | All kept. |
| 69 | fd470c89 | The recorder, as run 5 | 4 | 162 | 31 | 11 | 7,389 | All kept. |

**Run 57** is the repeat that [H17](bugs/h17-unexplained-failures.md) asked for. The witness noted nothing, and the host took up to 12% of the processors' time. One version held an area. Its twelve timed runs took at most 123 s before the first fault, and at most 171 s
under faults. Their medians were 41 s and 124 s, but with six runs each that depends on how many negotiated afresh: under faults those took about 70 rounds, and the others about 41 s.

**Runs 58 to 69** ran two or three at a time, each on its own cores, of which they used 2.1 to 4.6 on average. The machine's other cores were busy, with a load average of up to 252, and its host took up to 6% of the processors' time.
None was interrupted or repeated, and the witness noted nothing. Only run 68 was judged by a harness that [looks for survived panics](bugs/t11-survived-panics.md), but the logs of runs 57 to 66 have no such line either.
They do have panics with which the database met a damaged disk, and no node exited by one.

In run 64 the harness's clock gave over 5 s for four of the six hand-overs under loss, as [in run 23](#the-second-check). By the replicas' logs, each successor's term began 2.5 to 4.5 s after the fault.

**The recorder's `--fixed` was written anew,** since the earlier copy had been lost. It lets a unit trip only in the first open period of an outage, and ends a booked outage by naming it. It also follows the runs that its last
submissions start to their end, and lets `outage --over` find no outage when it is repeated after status 4. No limit was changed.

A second reader compared it with the original, and found it as strict but for one thing. It excused a trip as an outage began even if the unit had had time to shut down normally, which the original did only in the first open period.
That reader judged the records of runs 58 and 69 again, and excused only a unit that had been running and could not have stopped in time. The same 58 and 2 rules were lifted, and every promise was still kept.
The runs that are followed to their end must still commit or be refused by their deadlines. The excuse for `outage --over` needs that very message, straight after the same command's status 4.

**Four planted bugs** were tried at fd470c89 on four cores, and all were caught: `revoked-stays-connected`, `rewrites-passed-hours`, `outage-erases-others` and `deleted-scenario-runs`. The second also broke *survives*, since it makes a
plain run name period 0, and such a run cannot follow a roll. The last also broke *admission*, which found the runs that it had wrongly started.

## The seventh check

A seventh reader, who wrote none of the code, judged the last check from its logs. It was made at c44aef1c. The product has changed three times since: for [grids without ties](bugs/h32-engines-without-ties.md) (4130c61f),
in [the turns to read the archive](bugs/w1-carried-state.md#a-plan-from-before-the-roll-that-is-archived) (f2052906), and for [B66](bugs/b66-refutation-reported-as-a-new-start.md) (b89e495b). **Of the runs in this table, only run 83 has those changes.**

| | Commit | Command | Cores | Faults | Versions | What-ifs | Calls | Verdict |
|---|---|---|---|---|---|---|---|---|
| 70 | c44aef1c | `make faults` | 5 | 595 | 398 | 14 | 119,150 | All kept. |
| 71 | c44aef1c | `make faults-events` | 6 | 378 | 239 | 10 | 143,305 | All kept. |
| 72 | c44aef1c | `make faults-pool` | 4 | 377 | 130 | 193 | 130,668 | All kept. |
| 73 | c44aef1c | `make faults-chains` | 3 | | 190 | 36 | | All 24 passed, with 46 forced trips and 15 restores. |
| 74 | c44aef1c | `make faults-slow` | 3 | 307 | 134 | 7 | 132,257 | **Failed** *resumes*, once. All else was kept. See below. |
| 75 | c44aef1c | `make faults-day` | 5 | 378 | 201 | 18 | 127,215 | All kept. |
| 76 | c44aef1c | `make faults-disks` | 4 | 61 | 187 | 13 | 64,975 | All kept. |
| 77 | c44aef1c | The recorder, as run 6 | 5 | 157 | 18 | 4 | 10,527 | All kept. |
| 78 | c44aef1c | The recorder, as run 5 | 4 | 139 | 20 | 4 | 6,859 | All kept. |
| 79 | c44aef1c | `make faults-bids` | 4 | 91 | 43 | 1 | 20,222 | All kept. |
| 80 | c44aef1c | `make faults-held-bids` | 4 | 62 | 47 | 2 | 29,337 | All kept. An area was held in 3 versions. |
| 81 | c44aef1c | `make faults-restores` | 4 | 36 | 48 | 1 | 27,501 | All kept. |
| 82 | c44aef1c | `make faults-hostile` | 4 | 29 | 87 | 10 | 32,528 | All kept. |
| 83 | b89e495b | `make faults-slow` | 4 | 307 | 135 | 10 | 127,476 | All kept. |
| 84 | c44aef1c | `make faults-archive` | 5 | 19 | 70 | 14 | 35,751 | All kept. |
| 85 | c44aef1c | `make faults-hold` | 4 | 375 | 210 | 8 | 87,048 | All kept. An area was held in 11 versions. |
| 86 | c44aef1c | `make faults-flips` | 4 | 262 | 180 | 3 | 72,737 | All kept. |
| 87 | c44aef1c | `make faults-loops` | 5 | 91 | 30 | 3 | 44,489 | All kept. |
| 88 | c44aef1c | `make faults-clocks` | 4 | 150 | 237 | 9 | 73,996 | All kept. |
| 89 | c44aef1c | `make faults-partitions` | 4 | 55 | 239 | 5 | 69,133 | All kept. |
| 90 | c44aef1c | `make faults-copies` | 5 | 76 | 34 | 3 | 33,295 | All kept. |

They ran up to five at a time, each on its own cores. The machine's other cores were busy, with a load average of up to 270, and its host took up to 15% of the processors' time. The witness noted nothing in those that ended.
Nothing was run at full size or on separate machines.

**Run 74** showed [B66](bugs/b66-refutation-reported-as-a-new-start.md): one run of 456 went back to pricing by its own choice, and was reported as if it had lost its work. It counts as failed. The system was changed, and the check was not.
Run 83 is the same command on the fix. It kept every promise, but the case was rare, and we did not look whether it came up again. So the evidence for the fix is its own test.

**Runs 77 and 78** were judged again from copies of their records, with the stricter rule for trips of [the sixth check](#the-sixth-check). Every promise was still kept. The same 27 rules were lifted in run 77, and none in run 78.

**All sixteen planted bugs** of `make planted` were caught at c44aef1c, in three batches on four cores each. Each broke one check and no other.

**Without faults,** at c44aef1c, all 200 chains of `make chains` passed. They had 2,045 runs, with 1,840 bounds, 495 forced trips and 122 restores. All 110 of the review's scripts said that their bug was gone.
[The differential check](bugs/h19-random-studies-that-are-refused.md#the-last-differential-check) found no wrong answer in 3,231 runs, but one crash, which has been fixed, and 17 refusals of feasible studies.
`make fuzz` passed at 93482488, with a minute for each of its eight targets. A first start at c44aef1c fuzzed nothing, because a stray variable in the environment gave it a bad option.

**`make test` has not passed ten times in a row.** [Its runs](test-time.md#all-the-runs) include four failures from aebb2a37 on. The causes of three have been fixed, and the fourth is the short run at 3115b814 below. One test also **failed** [under the race detector](race-detector.md#the-last-run).

### Runs by others since the fifth check

These were made by those who wrote or attacked the fixes. They are not part of the independent check. The short run is `TestPromisesHoldUnderFaults`. Commit 7dd1d1e9 is an earlier form of b3f13728, and is not in the history.

| Commit | Command | Cores | Verdict |
|---|---|---|---|
| 7dd1d1e9 | The story `restore-after-commit`, with a daemon that was made to panic | 2 | It broke *stays up* and nothing else, as [it was meant to](bugs/t11-survived-panics.md). |
| 7dd1d1e9 | The story `flipped-bits` and others, with two areas | 2 | **No verdict.** Its author's time limit cut it off in the first story, after 57 flips. Its logs have no survived panic. |
| 7dd1d1e9, with the fixes that had been merged by then | `go test ./tests/faults` | 2, overloaded | **Failed:** *available*, with no commit of a new run for two minutes, and so *atomic* and *one outcome* for want of the read-back. The load average was 120 to 170, and other tests shared the two cores. There was no witness, so overload is **not proven** to be the cause. It was not repeated, and counts under P65. |
| 112008e2 | The short run | 3 | All kept: 28 faults, 25 versions and 14,751 calls. |
| a775fa95 | The short run | 3 | All kept: 28 faults, 21 versions and 14,899 calls. |
| 3115b814 | The short run, within `make test` | 12, overloaded | **Failed:** *available*, with no commit of a new run for two minutes from the start of the story `forgetful-majority`, and so *atomic* and *one outcome* for want of the read-back. The rest of the suite and a run of the race detector shared those cores, and the machine's load average reached 270. Three older runs committed in those two minutes, and the workers' jobs took four to five times as long as their solving. There was no witness, so overload is **not proven** to be the cause. It counts under P65. |
| Before cee7b12d | A cluster of 5489f1a, upgraded while its archive hung | 3 | **Failed:** no leader could read the open runs. That was [a bug in a fix](bugs/w1-carried-state.md#a-run-that-goes-back-through-an-upgrade), and the same case committed with cee7b12d's change. |

## The eighth check

An eighth reader, who wrote none of the code, repeated the check at 4c4ef3d7, one run at a time on six cores. The recorders' witness noted no wake-up or sync of over 0.5 s. Runs 91, 99 and 105 had only a log of the machine's load.
The recorder's `--fixed` was written anew, with the stricter rule for trips. Two sets of clients are new, and like it are not in this repository.

- **The wider load** adds clients to the recorder's faults. They try every role at every call, read as a curious operator, race for one file, send late copies and bad input, flood the metrics, export, press Ctrl-C, back up, log in and revoke.
- **The scenes** follow the runbook beside readers and a dispatcher, and set up the faults behind seven known issues. A power cut, and another machine, were imitated by removing the replica's mark in memory, and a cut link by pauses.

| | Command | Faults | Versions | Calls | Verdict |
|---|---|---|---|---|---|
| 91 | `make faults-restores` | 36 | 58 | 26,094 | All kept. |
| 92 | The recorder, as run 6 | 156 | 35 | 11,216 | All kept. |
| 93 | The scenes | 1 | 1 | 66 | **No verdict.** An error in their own code ended the first scene. |
| 94 | The wider load | 143 | 76 | 8,367 | **Failed:** P86. Also P49 and P136, by its own mistake: it asked for caps above the largest that is allowed. |
| 95 | The scenes | 57 | 72 | 6,723 | **Failed:** W13, B19 and B41. Also P70 and P103, by their own mistakes: a dead connection, and the wrong card's fingerprint. |
| 96 | The scenes, with one replica | 21 | 12 | 851 | **Failed:** B15 and L4. The scene for W13a missed its case, since the spare area had heard of version 1. |
| 97 | The recorder, as run 5 | 167 | 30 | 7,640 | All kept. |
| 98 | The scenes, with times | 10 | 31 | 1,649 | **Failed:** P30 and P121. |
| 99 | `make faults-hostile` | 29 | 77 | 26,172 | All kept. |
| 100 | The recorder, as run 15 | 178 | 14 | 9,519 | **Failed.** P65: two what-ifs were late. All three workers ran at once for 20 s and 27 s of their 150, [as before](#one-worker-that-is-mostly-down). |
| 101 | As run 96, with a scene for L19 | 26 | 16 | 1,879 | **Failed:** L19, B15 and L4. Also P65 and W13a, by that scene's mistake: it loaded files while an area was down, and committed nothing. |
| 102 | As run 94, mended, with another seed | 143 | 43 | 6,574 | **Failed:** P86 and P249. |
| 103 | The scene for W13a, mended | 9 | 1 | 80 | **Failed:** W13a. |
| 104 | The two mended scenes of run 95 | 6 | 19 | 1,574 | **Failed:** B19. P70 was kept, and a replica was replaced. |
| 105 | `faults run --hanging-disks --storm 0 --faults 1 --versions 1 --stories gateway-leader-from-coordinator,no-coordinator-reaches-all,lossy-leader,hung-leader-disk` | 10 | 80 | 19,198 | All kept. |

Three bugs are new. None loses data or gives a wrong schedule. Each was shown again without load, by a script with a control.

- **P86.** `GetHealth` tells every operator and dispatcher which replica of each area is connected, and so shows its failovers.
- **P30 and P121.** A run that is refused as `bad_input` exits 2 and not 3. A dispatcher gets no `error`, and no message that names a file.
- **P249.** Ctrl-C left `tieline run` waiting for gRPC to close a channel, until it was killed twelve minutes later. A second Ctrl-C did not end it. That recurred for 7 of 305 signals within 40 ms of gRPC's start, and none of 33 later ones.

No other `make faults*` target was run, and nothing at full size. The known issues of the method, of scheduling and of earlier releases were not set up.

## The ninth check

A ninth reader, who wrote none of the code, repeated the check after the last fixes, one run at a time on six cores, with the eighth's recorders unchanged. Their witness noted no wake-up or sync of over 0.5 s. The other runs had only a log of the machine's load.
Runs 107, 109 and 111 to 117 are scripts without load, which tried to break the fixes of [W56](bugs/w56-plan-of-a-withdrawn-proposal.md) and [W57](bugs/w57-tie-outage-after-a-roll-back.md). The earlier release in them is 5489f1a.

| | Commit | Command | Faults | Versions | Calls | Verdict |
|---|---|---|---|---|---|---|
| 106 | 0485f6c6 | `make faults-restores` | 36 | 59 | 26,328 | All kept. |
| 107 | 0485f6c6 | W57: both releases' commands, through a roll-back and an upgrade | | | | **Failed:** P177 and P195. `--over` cancelled a booked outage. |
| 108 | 0485f6c6 | The wider load | 168 | 74 | 8,272 | All kept. |
| 109 | 0485f6c6 | W56: a gateway of the earlier release is restored | | | | Passed. |
| 110 | 0485f6c6 | The recorder, as run 5 | 164 | 35 | 7,591 | All kept. |
| 111 | 0485f6c6 | The failing case of run 107 alone | | | | **Failed** in the same way. |
| 112 | 0485f6c6 | W56: the gateway and the coordinator are restored | | | | Passed. |
| 113 | 0485f6c6 | As run 111, without the roll-back | | | | Passed. |
| 114 | 0485f6c6 | W56: a gateway is restored under a coordinator of the earlier release | | | | **Failed:** the withdrawn plan came back, as W56 records for that release. It shows that the script can see the bug. |
| 115 | 0485f6c6 | W56: the coordinator alone is restored | | | | Passed. |
| 116 | 0485f6c6 | W56: a roll-back comes before the gateway's restore | | | | Passed. |
| 117 | 0485f6c6 | W56: the coordinator is killed between the proposals | | | | Passed. |
| 118 | d02f3475 | `make faults-restores` | 36 | 56 | 25,523 | All kept. |
| 119 | d02f3475 | The recorder, as run 6 | 159 | 23 | 10,926 | All kept. |
| 120 | d02f3475 | The wider load | 169 | 74 | 8,569 | All kept. |
| 121 | d02f3475 | The recorder, as run 5 | 169 | 36 | 7,665 | All kept. |
| 122 | d02f3475 | The scenes | 57 | 64 | 6,148 | **Failed:** W13, B19 and B41. |
| 123 | d02f3475 | The scenes, with one replica | 27 | 16 | 1,329 | **Failed:** L19, B15, W13a and L4. |
| 124 | d02f3475 | `make faults-copies` | 76 | 33 | 31,488 | All kept. |
| 125 | d02f3475 | `make faults-archive` | 19 | 78 | 36,478 | All kept. |
| 126 | d02f3475 | `make faults-hostile` | 29 | 86 | 26,937 | All kept. |
| 127 | d02f3475 | The scenes, with times | 10 | 29 | 1,609 | **Failed:** P30. A run that was refused as `bad_input` exited 2. It now has its `error`. |
| 128 | b48114d0 | `make faults-restores` | 36 | 58 | 27,188 | All kept. |

Runs 122 and 123 failed only in the scenes that set up known issues. The one new bug, of runs 107 and 111, is now the known issue W57.
After d02f3475, b48114d0 undid the fix of [H35](bugs/h35-restore-after-areas-left.md), which changed how a restored coordinator recovers. Only run 128 has that change.
The recorder was not run as in run 15, which has failed P65 at every commit. No other `make faults*` target was run, and nothing at full size.

## The tenth check

A tenth reader, who wrote none of the code, repeated the check after end prices, certificates, the migration and the new `load` were merged, and added P252 to P272 to the list. The runs were made one at a time on four cores,
with three areas of 6 to 10 units and 8 periods. The witness noted no wake-up or sync of over 0.5 s. Some small Go tests ran on the same cores during run 129.

The recorder now sends `Tieline-Protocol: 4`. It compares the end prices of every read of a version, at the coordinator and the gateways, and those of kept periods and held ends with the version before.
The review's own checker of prices judges each result. With every price of run 130 raised by 5%, it called 1,021 of 1,272 wrong.

| | Commit | The recorder's options | Faults | Versions | Calls | Prices right | Verdict |
|---|---|---|---|---|---|---|---|
| 129 | 663bde7b | `--timed --events --hold --workers 1 --seconds 200 --seed 801` | 140 | 5 | 9,700 | 153 | **Failed:** P65. One what-if was late. |
| 130 | 663bde7b | `--day priced-shortage --events --seconds 220 --seed 802` | 181 | 45 | 11,639 | 1,272 | **Failed:** P30, by the recorder's mistake. |
| 131 | 663bde7b | `--bids-only --hold --seconds 200 --seed 803` | 165 | 14 | 9,792 | 382 | All kept. |
| 132 | 663bde7b | As run 130, with the recorder corrected | 194 | 28 | 10,972 | 892 | All kept. |
| 133 | 58942e4e | `--timed --events --seconds 150 --seed 804` | 114 | 15 | 6,910 | 404 | All kept. |

No price was wrong or unknown. Another 101 were not judged, because one end was held. All 17,051 reads gave their version's end prices.

- **Run 129** failed [as this kind always has](#one-worker-that-is-mostly-down), and was not repeated. The what-if was in round 17 after its 150 s. All three workers ran at once for about 31 s of those, in spells of at most 8 s,
  and most spells began with a solver to load. 22 of the 26 slots, of 8 s each, were refused too, which no promise forbids.
- **Run 130.** The recorder cancelled five booked outages with a bare `--over`, and each command exited 2, as [the manual](../docs/real-state.md#record-an-outage) says. The reader had not yet made the recorder follow L6. It now gives `--from`.
  Its rule for W3 stayed as it was, which is stricter than the manual, and no result broke it.
- **Backups.** During run 131, a script began 102 backups from random replicas, and killed 39 of them. The other 63 succeeded. After each command, every earlier backup was there byte for byte, or the last four with `--keep 3`. None was restored.
- **Two tests that 51e1adf9 changed** now give `--refounded` for an old backup with neither a secret nor a version. Both are as strict, since they keep every assertion, and both fail before and after if the rule for old backups is removed.
  The unit test is stricter, since it alone fails under the earlier rule. Neither notices, before or after, if `checkBackup` no longer takes the areas' name for the service, nor does any other test of its package.

These runs had no restore, upgrade, own solver, conflict of loads or cut link, and nothing at full size. So of the new promises they judged only P252, part of P253 and part of P265.

## The eleventh check

An eleventh reader, who wrote none of the code, repeated the check on the quieter daemons, the what-ifs' lane, stores, N-1 security, losses and shared limits, and added P273 to P288.
The runs were made one at a time on three cores of a busy machine, with three small areas. One small Go test ran beside run 135. **The harness's runs were shortened** for want of time, and had no witness.

The recorder's studies came from `generate --storage --contingencies --losses --flow-based --networks all`. It starts each store from its level in the chain of versions, and demands the file's final level. With those levels lowered by 1 MWh, it rejected 22 of run 140's 43 results.
It compares every read of a version whole, shadow prices included. In runs 137 and 140 it takes stores out too. Unlike the tenth check it did not judge whether prices are right, since that checker does not model these features.

| | Commit | Command | Faults | Versions | What-ifs | Calls | Verdict |
|---|---|---|---|---|---|---|---|
| 134 | 2dd522ee | `make faults-disks ARGS="--storm 0 --faults 1 --versions 1"` | 6 | 56 | 7 | 17,210 | **Failed:** *resumes*, for two what-ifs. |
| 135 | 950fc0ed | `recorder --events --seconds 180 --seed 901` | 165 | 25 | 9 | 7,873 | All kept. A shared limit had a price in 17 results. |
| 136 | de440cc9 | `make faults-pool ARGS="--storm 1 --faults 50 --versions 10"` | 239 | 114 | 257 | 118,363 | All kept, in all 15 stories. |
| 137 | 42828883 | `recorder --timed --events --period-seconds 15 --seconds 150 --seed 902` | 118 | 37 | 11 | 6,381 | All kept. |
| 138 | 42828883 | `make faults-storage ARGS="--faults 8 --versions 6 --stories every-leader,no-workers"` | 36 | 14 | 6 | 13,484 | All kept. |
| 139 | 7cce0057 | As run 134 | 6 | 60 | 10 | 17,690 | All kept. |
| 140 | 7cce0057 | `recorder --events --seconds 180 --seed 903` | 159 | 37 | 6 | 7,742 | All kept. |

A first start of run 135 was given a folder that was not empty, and began no cluster. No run had a restore, a hold, a line's outage, a measured level, a final level out of reach, or a state of over 3 MiB.

**Run 134.** Each what-if returned to pricing within 3.5 s after the disk of a gateway's leader hung. That is the intended cost of [keeping its results off the disk](the-daemons-cost.md), and the check still had the former promise.
So the check was changed and the system was not: a what-if may start over once for each area whose gateway had a fault while it was open. **That is weaker for what-ifs,** and unchanged for publishing runs.
Runs 136, 138 and 139 were judged by it, and the record of run 134 passes it. A second reader accepted it, and noted that a fault at a mere follower excuses a start too.

**A missed slot.** A run of 138's kind, which an author of the stores made, **failed** *resumes* by that author's report, and missed a slot of 4 s before its first fault. Every group was slow at once, and the median read took 1 s instead of 0.02 s.
The six workers were then loading twelve solvers, at niceness 5, and the groups recovered as those became ready. A worker now has three solvers, where it had two and one of them got only idle time. The harness's replicas also share one session,
and so one share of the processors, whereas those of `tieline up` have one each. That is the likely cause, but it is **not proven, and not fixed.** Run 138 did not show it.

**Promises that are weaker than at 533e6c7e:**

| Promise | Change | Was it needed? |
|---|---|---|
| P66 | A gateway's failover may make a what-if start over. | Yes, to save its writes. The manual said that only one under 20 s old could. But early results are never stored later, so an older one can too, and it now says so. |
| P81 | What-ifs may cost a publishing run a tenth, and not a twelfth. | A tenth is the new aim. Three saturated cores gave a quarter, and no fault run judges it. The manual had lost the figure altogether. |
| P89 | A what-if's count of calls may be a range. | Yes, for the same writes. It is never too low. |
| P200, P219, P236 | A what-if gets about a fifteenth of a contested processor, and no ration. | They described the mechanism that has gone. |

P65's wording is unchanged, its known issue's test now passes, and every run here kept it. The recorder's kind with [one worker that is mostly down](#one-worker-that-is-mostly-down), which has always broken it, was not run.

Two more runs at d5569cf4 were no part of the independent check. `make faults-loops` kept every promise through 91 faults, on four cores.
`make faults-storage`, in full on three cores, had 376 faults and 993 runs. It kept 32 checks and **failed** *prompt*: 13 to 20 s after all nodes had been killed,
reads took over 5 s, and a refusal came 2.2 s late. Every worker was then starting its solvers, and an installation was writing to the same disk.
The leader logged slow applies. We have not shown which was the cause, and have not run it again.

## The twelfth check

A twelfth reader, who had written none of the code, repeated the check on standing votes, twins, the smaller method and operators' what-ifs, and then wrote the two fixes below.
The runs were made one at a time on five cores of a busy machine. **All but run 146 were shortened.** Small tests ran beside runs 141, 142, 145 and 146.
Only the recorder has a witness, which noted nothing.

The recorder has new options. With `--absent` all areas but one give standing votes, and now and then lose all their gateways for 14 to 45 s. With `--operators` each operator submits what-ifs.

| | Commit | Command | Faults | Versions | Calls | Verdict |
|---|---|---|---|---|---|---|
| 141 | 827d3de8 | `make faults-absent ARGS="--faults 40 --versions 40"` | 323 | 394 | 143,303 | **Failed:** *steady*, once. It told all 19 stories, and 106 versions had an absent area. |
| 142 | c77f777c | `recorder --timed --events --hold --absent --period-seconds 15 --seconds 180 --seed 1001` | 110 | 8 | 6,547 | All kept. |
| 143 | ef0d2faf | `make faults-held-bids ARGS="--storm 1 --faults 20 --versions 10"` | 32 | 50 | 26,474 | All kept. |
| 144 | ef0d2faf | `recorder --events --bids-only --twin --operators --seconds 120 --seed 1002` | 115 | 30 | 5,544 | **Failed:** P4 once, by the recorder's mistake. |
| 145 | ef0d2faf | `make faults-hold ARGS="--storm 1 --faults 30 --versions 20 --stories held-under-load,held-between-runs,every-leader,bad-blackout,no-workers,late-news"` | 46 | 59 | 19,877 | All kept. |
| 146 | ef0d2faf | `make faults-restores` | 37 | 74 | 38,785 | All kept. |
| 147 | 9d0f53d1 | As run 141, with only the six stories of absence | 47 | 165 | 52,186 | All kept. 107 versions had an absent area. |
| 148 | 83fb56d3 | `make faults-events ARGS="--storm 1 --faults 20 --versions 10 --stories every-leader,bad-blackout,no-workers"` | 26 | 23 | 17,017 | All kept. |

- **Run 141.** The first run after an area's return moved the flows on unchanged data, and cost 0.2% more. The version before had recorded its frozen flows as forced ones, so they were given up.
  That is fixed in ef0d2faf, and a second reader [mended a cost of that fix](standing-plans.md#why-the-flows-moved). Run 147 has both.
- **Run 142 shows little.** One version had an absent area, and that one crossed a roll. Ten of its 13 slots, of 15 s each, missed their deadlines. Two of those needed a second roll, which no vote covers.
- **Run 144.** A unit with a minimum up time of eight periods had started in kept period 3, and tripped for its outage in period 7, as the manual says. The recorder still had the rule from before W3.
  It now excuses that one stop, if the unit could not have served its time, and the same record passes.
- **Outside these runs,** a coordinator of one replica on an old disk [committed a number twice](standing-votes.md#a-third-reader), which breaks the brief's first and third promises. That is fixed in c77f777c, which has had no second reader.

| Verdict | Promises |
|---|---|
| **Kept,** with three replicas | The brief's P1 to P8, and every other check of the harness that these kinds have. P289 to P292 and P295, in runs 141 and 147. P303. |
| **Kept** in part | P305 for its own ties, in seven what-ifs of run 144. P294 for one roll, in run 142. |
| **Broken,** and since fixed | P41 in run 141. P1 and P5 with one replica, now P312. |
| **Broken** by a known issue | P293 with one replica (H37). P34 for an area that plans again while it is absent (W69). |
| **Not checked** | Privacy, beyond P305. Anything at full size, a restore during an absence, enrolment and renewal, and the other `make faults*` targets. |

**Changed promises and tests since 6ca582f6.** These verdicts come from reading.

| Change | Verdict |
|---|---|
| P76 and P222 | **Weaker,** and now marked so. Relief may outlast `--improve-for`, even `0s`, and go on until a tenth of the time is left. It replaced sparing, and it moves no deadline. |
| P204 | Stronger in when it applies, from 1% and not 2%. **Weaker** in how long it takes, and marked so. Its two tests allowed three slow calls, and now allow six and seven. |
| P181 and P206 | They described mechanisms that have gone, and name the same tests as before. P206 now claimed more than H19 allows, and is marked so. |
| The transit scenario's ties, of 400 MW and not 200 | As strict. No assertion changed, and `test_the_recording_covers_every_kind_of_message` fails without a transit. |
| Operators may call `SubmitRun` and `CancelRun` in `test_access.py` | As strict together with `test_operators_what_ifs.py`, which denies them publishing runs and others' runs. |
| The other privacy tests, and the new fields at the border | Additions. The guarantees say what twins and standing votes show. |
| The exceptions for absent areas in *no quorum, no word* and *answers listed*, and the story `island` | As strict. *Absent* judges every kind of run, and rejects an absent area that has not opted in or was never out of reach. |
| The exception in *survives* | As strict without standing votes. With them it needs a recorded revocation, 96 versions, or another scenario. Under another scenario it takes the refusal's word that the flows do not fit. |
| `mayHaveHeld`, for *resumes* | As strict without standing votes. With them it is looser than for a hold: it excuses a run that may hold whenever a voter was out of reach, even if the run ended with that area. |
| `wrong_prices` in the chains | Weaker only for a lossy tie within 2 MW of idle at a negative price. The old rule was wrong there, since turning the tie round pays at any such price. |
| `reference/prices.py` | Stricter. It now judges such ties, except for own solvers, where it used to skip every idle lossy tie. |

## The thirteenth check

A thirteenth reader, who had written only the fix of W69, used the recorder on what the harness leaves out. Each run had three small areas, three replicas a group and three cores.
The recorder can now cut an area off while its gateways run on (`--cut`), restore the coordinator and renew certificates. A client waits for each version at every group.

| | Commit | Options | Faults | Versions | Calls | Verdict |
|---|---|---|---|---|---|---|
| 149 | f414370d | `--restore --operators --renew --seed 1101` | 84 | 8 | 5,886 | **Failed:** P16, by the recorder's mistake. |
| 150 | f414370d | `--timed --events --hold --absent --cut --seed 1102` | 48 | 28 | 6,523 | **Failed:** P4 and P34, within their documented limits. 20 versions had an absent area, 18 results a private plan, and two crossed a roll. |
| 151 | f414370d | `--timed --events --hold --twin --bids-only --seed 1103` | 64 | 21 | 8,931 | All kept, with holds, 13 outages and two rolls. Four of 11 slots of 20 s were refused. |
| 152 | f414370d | `--operators --renew --hold --absent --restore --seed 1104` | 42 | 19 | 6,672 | **Failed:** P289, by the recorder's mistake. P304 was broken. |
| 153 | beeca203 | `--operators --renew --twin --events --seed 1105` | 118 | 8 | 6,162 | **Failed:** P65, for two what-ifs. |
| 154 | 88464eb3 | `--timed --events --hold --absent --cut --twin --operators --renew --seed 1106` | 48 | 19 | 5,735 | **Failed:** P4, P23 and P37. |

- **Run 149.** A run that a restore rebuilds has its deadline to the millisecond. The recorder now allows that, and the record passes.
- **Run 150.** Five private plans changed a period that had not begun, but that the next version's run kept, as P310 says. Three versions opened a period that had begun before the private plan,
  and so had the plan for the earlier forecast there. The recorder now checks just those conditions, and the record passes.
- **Run 152.** A rebuilt run no longer shows `allow_hold`, which the recorded command had. An operator with a quota of two had three what-ifs evaluated, since a restore forgets those since the backup. That is not fixed.
- **Run 153.** Two what-ifs made only 19 and 29 rounds in 150 s. A publishing run was open nearly all that time, and their jobs took up to 21 s, mostly in waiting. None was stuck. That is not fixed.
- **Run 154.** Two replies took 5.3 and 5.8 s, of which the witness stalled for 2.5 s. The rest was explained by reading the record, which was not judged again.
  Three versions tripped a unit for its outage, rightly: from 279 MW it could reach only 160.7 MW, and may stop from 157.1. One private plan started a unit in a period that its version's run kept, as in run 150.
  One version had an absent area's earlier plan, 16 s after a revision. Its run was older than the revision, so P37 held. But two gateways had failed meanwhile, and a new leader dates a change from when it sees it, which limits P313.
- **The chains** passed on seeds 300 to 305 with `--twin all` added to `up`, in 72 runs. That option is not part of `make chains`.

Of the 317 promises, these runs kept 29, kept 7 in part, broke 3 and did not check 278.

| Verdict | Promises |
|---|---|
| **Kept** | P1 to P3, P5 to P8, P16 to P18, P26 to P31, P33, P36, P37, P45, P46, P57 to P59, P69, P72, P95, P289 and P303 |
| **Kept** in part | P4, P34 and P310, but for their stated limits in an absent area. P290 for the flows. P300 for replicas that are renewed by name. P305 for ties and keys. P313 in that no version had later files. |
| **Broken** | P23, P65 and P304, as above |

## Each promise

*Kept* means that the runs put the promise to the test and found nothing, within the limits that the list gives for its checks. It is true of their commits only.

### After the ninth check

The runs' verdicts are of d02f3475, unless a row says otherwise, and the known issues are those of b48114d0. Each of the 251 promises is named once: 43 are broken, 76 kept, 29 kept in part, and 103 not checked.

| Verdict | Promises | Why |
|---|---|---|
| **Broken** | P30 | Run 127: a run that is refused as `bad_input` exits 2, and not 3. [B73](bugs/b73-status-2-without-a-message.md) keeps that on purpose, and it is not among the known issues. |
| **Broken** | P6, P21, P150, P164 and P215 | W13 in run 122, and W13a in run 123. |
| **Broken** | P65 and P79 | B19 and B41, in run 122. |
| **Broken** | P97, P103 and P162 | L19, B15 and L4, in run 123. H35 and L30 break P97 too. |
| **Broken** | P177 and P195 | W57, in runs 107 and 111 (0485f6c6). Run 127 kept them without a roll-back. |
| **Broken** by a known issue that is new | P53, P96, P106, P116, P148, P166 and P188 | W59 (P53), L31 (P96 and P166), W55 (P106), B76 (P116), B75 (P148) and H35 (P188). H33, H34, W67 and B71 add to the next row. No promise's wording covers B67. |
| **Broken** by a known issue | P10, P11, P15, P23, P32, P35, P59, P73, P80, P81, P85, P99, P117, P157, P167, P176, P186, P197, P212, P219, P226, P232 and P240 | As [after the seventh check](#after-the-seventh-check). These runs did not meet those cases. |
| **Kept** | P1 to P5, P7, P8, P12, P13, P16 to P20, P24, P26 to P28, P31, P33, P34, P38, P41, P66, P68, P69, P72, P75, P89, P95, P137, P147, P155, P156 and P218 | Runs 118 and 124 to 126, and many again in the recorder's. These runs do not judge the 2 s of P66. |
| **Kept** | P29, P36, P37, P45, P71 and P163 | Runs 119 and 121. |
| **Kept** | P51, P52, P54, P57, P58, P82, P90, P136 and P165 | Runs 124 and 125. |
| **Kept** | P83, P169, P172 and P185 | Run 126. |
| **Kept** | P49, P50, P84, P86, P94, P120, P121, P138 and P145 | Run 120. Run 127 too for P121. |
| **Kept** | P70, P78, P87, P98, P100, P125, P129, P191, P210, P228 and P235 | Run 122, mostly once each. Run 118 too for P98. |
| **Kept** | P63 and P214 | Runs 127 and 123. |
| **Kept** in part | P9, P39, P44, P47, P48, P55, P56, P61, P77, P91, P92, P101, P102, P104, P105, P108, P112, P115, P122, P133, P134, P139, P144, P213, P238 and P243 to P245 | Runs 118, 120, 122, 123 and 127, for the clauses that the next table gives. |
| **Kept** in part | P249 | Run 120, with too few signals to be likely to meet the moment that broke it in run 102. |
| **Not checked** | P14, P22, P25, P40, P42, P43, P46, P60, P62, P64, P67, P74, P76, P88, P93, P107, P109 to P111, P113, P114, P118, P119, P123, P124, P126 to P128, P130 to P132, P135, P140 to P143, P146, P149, P151 to P154, P158 to P161, P168, P170, P171, P173 to P175, P178 to P184, P187, P189, P190, P192 to P194, P196, P198 to P209, P211, P216, P217, P220 to P225, P227, P229 to P231, P233, P234, P236, P237, P239, P241, P242, P246 to P248, P250 and P251 | No run of this check judged them. The later tables have those that earlier checks kept. |

### After the eighth check

All these verdicts are of 4c4ef3d7, and each of the 251 promises is named once: 37 are broken, 75 kept, 30 kept in part, and 109 not checked. Bugs that other tests found at that commit are not counted here.

| Verdict | Promises | Why |
|---|---|---|
| **Broken** | P86 | Runs 94 and 102: an operator is told another area's connected replica. |
| **Broken** | P30 and P121 | Run 98: a refused run exits 2. |
| **Broken** | P249 | Run 102: Ctrl-C left the command hanging. |
| **Broken** | P6, P21, P150, P164 and P215 | W13 in run 95, and W13a in run 103. |
| **Broken** | P65 | B19 in runs 95 and 104, and the late what-ifs of run 100. |
| **Broken** | P79 | B41 in run 95. |
| **Broken** | P97, P103 and P162 | L19 in run 101. B15 and L4 in runs 96 and 101. |
| **Broken** by a known issue | P10, P11, P15, P23, P32, P35, P59, P73, P80, P81, P85, P99, P117, P157, P167, P176, P186, P197, P212, P219, P226, P232 and P240 | As in the next table. These runs did not meet those cases. |
| **Kept** | P1 to P5, P7, P8, P12, P13, P16 to P20, P24, P26 to P28, P31, P33, P34, P38, P41, P66, P68, P69, P72, P75, P89, P95, P137, P147, P155, P156 and P218 | Runs 91, 99 and 105, and many again in the recorder's. These runs do not judge the 2 s of P66. |
| **Kept** | P29, P36, P37, P45, P46, P51, P52, P57, P58, P71 and P163 | Runs 92, 97 and 100. |
| **Kept** | P83, P169, P172 and P185 | Run 99. |
| **Kept** | P160 | Run 105. |
| **Kept** | P49, P50, P84, P90, P94, P116, P120, P136, P138 and P145 | Runs 94 and 102. A cap was changed only in run 102. |
| **Kept** | P70, P78, P87, P96, P98, P100, P125, P129, P191, P210, P228 and P235 | Runs 95 and 104, mostly once each. Run 91 too for P96 and P98. |
| **Kept** | P63 and P214 | Runs 98, 96 and 101. |
| **Kept** in part | P9, P39, P44, P92, P102, P122, P139, P144 and P244 | Runs 94 and 102: P9 for units' names in others' logs and stores, P39 for `answered`, P44 for `diff` and `export`, P92 for rights, origins and revocation, P102 for the header, P122 for who, P139 for the length, P144 for the logs, and P244 for short traces. |
| **Kept** in part | P47, P48, P55, P56, P77, P91, P101, P104, P105, P133, P134, P238 and P243 | Runs 95 and 104, for one or two clauses each: a hold without a worker, a tie and an area that come and go, a failing program, renewal, `init`, and a gateway's restore. |
| **Kept** in part | P61, P112, P115, P177, P195 and P245 | Run 98, without a timetable: a roll without a forecast, an early deadline, a repeated `--over`, and `diff` across a roll. |
| **Kept** in part | P108 and P213 | P108 for proofs, in run 91. P213 for the earlier disks, in run 101. |
| **Not checked** | P14, P22, P25, P40, P42, P43, P53, P54, P60, P62, P64, P67, P74, P76, P82, P88, P93, P106, P107, P109 to P111, P113, P114, P118, P119, P123, P124, P126 to P128, P130 to P132, P135, P140 to P143, P146, P148, P149, P151 to P154, P158, P159, P161, P165, P166, P168, P170, P171, P173 to P175, P178 to P184, P187 to P190, P192 to P194, P196, P198 to P209, P211, P216, P217, P220 to P225, P227, P229 to P231, P233, P234, P236, P237, P239, P241, P242, P246 to P248, P250 and P251 | No run of this check judged them. The next table has those that earlier checks kept. |

### After the seventh check

This names each of the 251 promises once: 33 are broken, 82 kept, 14 kept in part, and 122 not checked. The later tables are history.

A promise is *broken* if [a known issue](../README.md#known-issues) contradicts it in any case, however rare, even though the runs above kept it in the cases that they met. That verdict comes from reading the known issues at the commit given.
Where the list marks a promise as **Weaker** in the documents, a verdict of *kept* does not remove that shortfall.

| Verdict | Promises | Commit | Why |
|---|---|---|---|
| **Broken** | P6, P21 and P23 | b89e495b | W13 and W13a: an old version, or none, is given as the latest. The late replies of H17 (P23) were never explained. |
| **Broken** | P150 | b89e495b | W13. |
| **Broken** | P164, P186 and P215 | b89e495b | W13a. |
| **Broken** | P10 and P11 | b89e495b | H19 has feasible studies refused, and W17 has schedules that are too dear. One study at full size kept both in run 57 (aebb2a37). |
| **Broken** | P15 and P157 | b89e495b | S13: a residual can give away a cost. |
| **Broken** | P85 | b89e495b | S20: an area can confirm a guess of other ties' flows. |
| **Broken** | P32 and P35 | b89e495b | B57: an area's own first step can pass a ramp limit by 0.25 MW. |
| **Broken** | P59, P176 and P197 | b89e495b | W1, with the records and the archive of an earlier release. |
| **Broken** | P99 and P240 | b89e495b | W1 and B12: a run or a restore can depend on the archive. |
| **Broken** | P97 | b89e495b | L4, L19 and B12. |
| **Broken** | P162 | b89e495b | L4. |
| **Broken** | P167 | b89e495b | L15, and S13 for the version that one area can invent. |
| **Broken** | P212 | b89e495b | L19, for a version without a voucher. |
| **Broken** | P65 | b89e495b | The known issue P65, B54 and B19. Five runs on overloaded cores committed no new run in time. |
| **Broken** | P80 | b89e495b | B54 and B56. |
| **Broken** | P81 and P219 | b89e495b | B53. |
| **Broken** | P73 | b89e495b | B16. |
| **Broken** | P79 and P226 | b89e495b | B41. |
| **Broken** | P103 | b89e495b | B15. |
| **Broken** | P117 | b89e495b | W35 and W41: a published price can be wrong. |
| **Broken** | P232 | b89e495b | W41, in the runs whose prices are not corrected. |
| **Kept** | P66 | b89e495b | Run 83. It was **broken** in run 74 (c44aef1c) by B66, which that commit fixes. These runs do not judge the 2 s. |
| **Kept** | P1 to P5, P7, P8, P12, P13, P16 to P20, P22, P24, P26 to P28, P30, P31, P33, P34, P38, P41, P68 to P72, P75, P89, P95, P137, P147, P155, P156, P163 and P218 | c44aef1c | Run 70, and most of them again in the others. Run 83 kept them at b89e495b too. |
| **Kept** | P36, P37, P49, P51, P52, P54, P57, P58, P60, P82, P90, P91, P112, P128, P175 and P194 | c44aef1c | Run 71, and most of them again in run 75. |
| **Kept** | P29 | c44aef1c | Runs 71, 77 and 78. |
| **Kept** | P67 | c44aef1c | Run 72. |
| **Kept** | P160 | c44aef1c | Run 76. |
| **Kept** | P45 to P47 | c44aef1c | Run 80 and run 85. |
| **Kept** | P83, P169, P172 and P185 | c44aef1c | Run 82. |
| **Kept** | P165 | c44aef1c | Run 84. |
| **Kept** | P40 | c44aef1c | Run 87. |
| **Kept** | P74 and P237 | c44aef1c | Run 88. P237 is checked as far as its story goes. |
| **Kept** | P136 | c44aef1c | Run 90. |
| **Kept** | P53, P63, P109 to P111 and P115 | c44aef1c | The chains, and run 73. They have no load. |
| **Kept** | P44, P50, P120, P121 and P135 | 62eb0b71, ee40e102 | Runs 41 and 44. They have not been checked since. |
| **Kept** in part | P14, P183, P200 and P246 | c44aef1c | Run 72: P14 with 40 what-ifs on a small cluster, P183 and P200 for progress alone, and P246 for the results. |
| **Kept** in part | P55, P96, P98, P108 and P210 | c44aef1c | P55 for ties, in the chains. P96 and P98 for the coordinator, in run 81. P108 for proofs, and P210 for safety, in run 70. |
| **Kept** in part | P86, P119, P123 and P144 | 62eb0b71, ee40e102 | Runs 41 and 44, as far as [the fourth table](#after-the-fourth-check) says. |
| **Kept** in part | P122 | f210859 | Run 12, for the version that a what-if names. |
| **Not checked** | P9, P25, P39, P42, P43, P48, P56, P61, P62, P64, P76 to P78, P84, P87, P88, P92 to P94, P100 to P102, P104 to P107, P113, P114, P116, P118, P124 to P127, P129 to P134, P138 to P143, P145, P146, P148, P149, P151 to P154, P158, P159, P161, P166, P168, P170, P171, P173, P174, P177 to P182, P184, P187 to P193, P195, P196, P198, P199, P201 to P209, P211, P213, P214, P216, P217, P220 to P225, P227 to P231, P233 to P236, P238, P239, P241 to P245 and P247 to P251 | | No run of these checks judged them. The list names the tests that most have in `make test`. No open bug is known to break them. Those that broke P76 (part of W17), P153 (W8), P168 (H1) and P178 (L8) are fixed. |

### After the sixth check

Promises that are not named here have the verdict of the next table. [The known issues](../README.md#known-issues) say which bugs are still open, and a run that keeps a promise did not meet their cases.

| Verdict | Promises |
|---|---|
| **Kept** in runs 62 and 66 (aebb2a37), and most of them again in the others | P1 to P8, P12, P13, P16 to P24, P26 to P28, P30 to P35, P38, P41, P65, P66, P68 to P72, P75, P89, P95, P137, P147, P155, P156 and P163 |
| **Kept** at full size, on one idle machine, in run 57 (aebb2a37) | P10 and P11 for one study, as far as the harness can judge the cost. P23, P36, P37, P83 and P85. |
| **Kept** in the run that is made for them, at aebb2a37 | P51, P52, P54 and P136, in run 59. P40, in run 60. P57 to P59, P82, P90, P91, P99 and P176, in run 61. P74, and P237 as far as its story goes, in run 63. P73, in run 64. P71, in run 65. P45 to P47, in run 66. |
| **Kept** in the run that is made for them, on later fixes | P14 with 40 what-ifs on a small cluster, P67, and P246 for the results, in run 67 (38b4024f). P83, P169, P172 and P185, in run 68 (fd470c89). |
| **Not checked** by these runs. The list names their tests, and has none for P249 and P251. | P235, P236, P238 to P245, P247 to P251 |

### After the fifth check

Promises that are not named here have the verdict of the next table. [The known issues](../README.md#known-issues) say which bugs are still open.

| Verdict | Promises |
|---|---|
| **Broken** in run 45 (5eeb10cb) | P65, on saturated cores |
| **Broken** by an open bug, among those that are new in the list | P215 (W13a), P219 and P81 (B53), P226 (B41) |
| **Kept** in run 47 (6e571291), and most of them again in the later runs | P1 to P8, P12, P13, P16 to P24, P26 to P28, P30 to P35, P38, P41, P65, P66, P68 to P72, P75, P89, P95, P137, P147, P155, P156 and P163. P210 and P218, as far as the list says that a fault run checks them. |
| **Kept** in the run that is made for them | P14 with 40 what-ifs on a small cluster, P67, and P200 and P219 for progress alone, in run 48 (6e571291). P4 and P32 beside an integer-only area, in run 50, and P45 to P47 in run 51 (2bdc0caa). P83, P169, P172 and P185, in run 53 (2bdc0caa). P57 to P59, P82, P90, P99 and P165, in run 54 (204759fd). |
| **Kept** in run 46 (189de89f), once it was judged again | P96 to P98 and P167, for the coordinator |
| **Kept** by the recorder in run 52 (2bdc0caa) | P1 to P8, P16 to P18, P23, P26 to P31, P33, P34, P36, P37, P45, P59, P65, P95 |
| **Not checked** by any fault run. Each has tests in `make test`, which the list names. | P211 to P217, P220 to P234 |

### After the fourth check

Promises that are not named here have the verdict of the next table. [The known issues](../README.md#known-issues) say which bugs are still open.

| Verdict | Promises |
|---|---|
| **Broken** in run 40 (62eb0b71), as the recorder judges it | P65, for a what-if while an area's only worker is mostly down |
| **Kept** in run 37 (e8838a95) | Those that were kept in run 31. P82 now includes that no what-if gets in beyond the limits. |
| **Kept** in run 43 (8c676139) | P1 to P8, P12, P13, P16 to P24, P26 to P28, P30 to P35, P65, P68 to P70, P72, P75, P147 and P169. P96 to P98, for the coordinator. |
| **Kept** in run 42 (224e14ba) | P49 and P65, for a crash of the process beside a dead replica |
| **Kept** under faults for the first time, in runs 41 and 44 | P44, P50, P79, P115, P120, P121 and P135, and P29 for revisions. P89's cap, which only run 44 reached. |
| **Kept** in those runs, in part | P15, for the names of units in other parties' logs and stores. P23, within 10 s of starting the command. P49, for a cap and accepted ties. P86, for exports and traces. P117, in that a version's prices never change. P119, for its figures and its `mRID`. P123, for up to 32 versions. P144, for the logs. |

### After the third check

Promises that are not named here have the verdict of the next table.

| Verdict | Promises |
|---|---|
| **Broken** in run 29 (4204ead8), as the recorder judges it | P65, for a what-if while an area's only worker is mostly down |
| **Broken** on purpose since 1e580b15, as a cost of [W17's fix](bugs/w17-engines-stop-too-soon.md). No run times it. | P76, by about two calls when an agreement strains an area |
| **Broken** by [an open bug](../README.md#known-issues), besides those in the next table | P186 (W13). P197, for an earlier release's archive (W1). |
| **Kept** in run 31 (dba2d208), outside the cases that are broken, and most of them again in the later runs | P1 to P8, P12, P13, P16 to P24, P26 to P28, P30 to P38, P49, P51, P52, P54, P57 to P60, P65, P66, P68 to P72, P75, P82, P89, P90, P95, P99, P128, P137, P147, P155, P156, P163, P175, P176. P194 and P200, as far as the list says that a fault run checks them. |
| **Kept** in the run that is made for them | P83, P169, P172 and P185, in run 33 (58b36296). P96 to P98 and P167, for the coordinator, in run 34 (58b36296). P45 to P47, beside an integer-only area, in run 35 (58b36296). P136, in run 36 (49694461). |
| **Kept** by the recorder in runs 28 and 29 (4204ead8), and most of them again in run 32 (58b36296) | P1 to P8, P16 to P18, P23, P26 to P31, P33, P34, P36, P37, P45, P46, P57 to P59, P69, P72, P95 |
| **Kept** only in others' runs | P11, for right answers beside a slow area, at 5c160f96 |
| **Not checked** by any fault run. Each has tests in `make test`, which the list names. | P186 to P193, P195 to P199, P201 to P209 |

### After the second check

| Verdict | Promises |
|---|---|
| **Broken** by [an open bug](../README.md#known-issues). Runs 19 and on did not meet these cases. | P6 and P150, for an area that is expelled while it is cut off (W13). P97 and P162, for an earlier founding's backup (L4). P97, for a wait after a restore from before version 1 (L19). P178, at the first `up` after an upgrade (L8). P153 (W8). P99, for an earlier release's archive (W1). P168, for memory that runs away (H1). P23 and P160, in a page fault (H3). P10 and P11, in a few studies (H19, W17, W10). P15 and P157, by a residual at multipliers of zero (S13). P103, for the workers of a gateway of one (B15). P73, now and then (B16). P65, with one replica dead and another crashed (B19). P75, on overloaded cores (B35). |
| **Broken** in others' runs, and since fixed. `make faults-events` kept them at b1eb9c5d. | P65, P70 and P147 at 26765f4 (B25). P51 and P52 at 370d71f (B26). |
| **Kept** in run 19 (e861da4), and most of them again in the later runs | P1 to P8, P12, P13, P16 to P24, P26 to P28, P30 to P35, P38, P41, P65, P66, P68 to P72, P75, P89, P95, P137, P147, P155, P156, P163 |
| **Kept** in the run that is made for them | P14 with 40 what-ifs on a small cluster, and P67, in run 20. P45 to P47, in run 21. P74, in run 22. P73, in run 23. P4 and P32 beside an integer-only area, in run 24. P40, in run 25. P57 to P59, P82, P90, P99 and P165, in run 26. P160, in run 27. |
| **Kept** only in others' runs | P83, P96 to P98, P167, P169 and P172, at 370d71f. P54 and P136, in `make faults-copies`. |
| **Not checked** again | All others. The next table says which of P1 to P159 were checked before. |

### After the first check

*The final code* is that of runs 13 to 18.

| Verdict | Promises |
|---|---|
| **Broken** by bugs that were open then. No run with the fixes met these cases. | P6 and P8 (W13, S4), P11 (H19), P15 and P157 (S13), P23 (H3), P65 (B19), P97 (L4), P99 (L1), P103 (B15), P108 (B8), P115 (L6), P117 (W5) |
| **Broken** on three and four cores (ea6acef, baad947), and kept on six. Since fixed (B20). | P65 and P81, for [what-ifs on busy cores](#what-ifs-on-busy-cores) |
| **Broken** once on four cores (baad947), by [a slow submission](bugs/b23-restarts-under-overload.md#the-two-other-late-runs) | P75, by a refusal that was 2.09 s late |
| **Broken** in run 15 (4b3ee10), as the recorder judges it | P65, for what-ifs while an area's only worker is mostly down |
| **Broken** in run 5, and since fixed (B17) | P66 |
| **Broken** once on overloaded cores, at 0a19a87, in part by [B23](bugs/b23-restarts-under-overload.md), which has since been fixed | P65 for publishing runs |
| **Broken** in run 10 (33625b9), fixed in baad947, and kept in run 12 (f210859) | P112, and P65 with it, for a plain run that a roll overtakes. P122, for the version that a what-if names. |
| **Kept** under faults and load on the final code, outside the cases above | P1 to P8, P12, P13, P16 to P24, P26 to P38, P45, P46, P49, P57 to P60, P65, P66, P68 to P72, P75, P82, P89 to P91, P95, P99, P108, P128, P137, P147, P155, P156 |
| **Kept** under faults and load, but last checked at an earlier commit | P51, P52 and P54 in run 12 (f210859), P47 in run 7 (ea6acef), P136 in run 1 (8ca28e5) |
| **Kept** in the chains, which have no load (8ca28e5, and the failed seeds again at 509f417) | P53, P55 for ties, P63, P97 otherwise, P109 to P111, P115 otherwise |
| **Not checked** by these runs. Most have tests in `make test`, which the list names. | P9, P10, P14, P25, P39 to P44, P48, P50, P56, P61, P62, P64, P67, P73, P74, P76 to P80, P83 to P88, P92 to P94, P96, P98, P100 to P102, P104 to P107, P113, P114, P116, P118 to P121, P123 to P127, P129 to P135, P138 to P146, P148 to P154, P158, P159 |

Of the `make faults*` targets, the readers of the first check ran only `faults-events`, `faults-flips` and `faults-day` in full. They did not run `make planted`, nor anything at full size ([H17](bugs/h17-unexplained-failures.md)) or on separate machines.

### Two more runs at b48114d0

These were started by an author of the fixes, and so are no part of the independent check. `make faults-restores` kept every promise, through 36 faults.
The wider recorder made 8,495 calls through 162 faults and 81 versions, and **failed** P144 by [a solver's traceback in a log](bugs/b79-traceback-of-an-orphan.md). It kept all the others that it checks.
At d02f3475, 200 chains with 2,045 runs all passed, and none of the review's 110 scripts showed its bug.
