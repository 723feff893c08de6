# T4: The fault checker could not have seen most wrong answers

**State:** fixed. Each blind spot that the review named has a run that fails at 5489f1a. [PROMISES.md](../../tests/faults/PROMISES.md#not-checked-here) lists what is left to other tests.

**How it showed.** The harness had passed many times at 5489f1a. It excused any proof that no agreement exists in a run with a past,
skipped the bound of every timed or intraday result, and had none of the faults behind the worst bugs.

**What was added.** The old kinds of run keep their loads and their faults. Each addition was tried on both builds, the new kinds of run
with fewer faults than their targets ask for.

| Addition | At 5489f1a | With the fixes |
|---|---|---|
| [Random chains](../../tests/chains/README.md), with a judge that shares no code with the model | 23 of the first 30 fail | See below |
| *Bounded* for results with a past, and *proofs*, against a central solve | Nothing found in five short runs. `tests/faults/check/test_audit.py` shows that they notice a false claim | Kept |
| *Carried*: a rolled plan records what was committed | Broken 34 times in one run | Kept |
| `make faults-disks` | No commit for two minutes (H3) | Kept |
| `make faults-archive` | The first versions are lost (L1) | Kept |
| `make faults-copies` | Outages vanish (L2) | Kept, once the checker knew of B14 |
| `make faults-held-bids` | A run is refused after a panic (H5) | Kept |
| `make faults-chains`, which has ramped ties that trip | Seeds 1000 and 1001 fail, with a broken ramp and a false bound | Seeds 1000 to 1003 pass at 370d71f: 46 runs, with 10 forced trips of units or ties |
| `make faults-restores` | `restore-after-commit` loses a version that a client was told of (L13) | Kept at 370d71f: 5 restores, 36 faults, 63 versions |
| `make faults-hostile` | `lying-replica` and `revoked-replica` crash gateways and install false versions (S4, S11). `revoked-workers` stops all runs (S3). `forged-name` crashes the coordinator (H2) | Kept at 370d71f: 29 faults, 90 versions |
| `TestSchedulesWithALyingReplica`, in the simulator | A gateway serves invented flows (S4) | 500 schedules pass. It catches two planted bugs |
| `TestSchedulesWithOffersAndTransits`, likewise | Offers cross without consent (S2) | 1,000 schedules pass, with 32,889 turns against offers and 11,400 transits. It catches one planted bug |

The harness's central solve uses the areas' own model, so it cannot see a past that the model has got wrong. *Carried* and the chains do.

**The chains found four more bugs** in the fixes of W1 and W3, all since fixed. Three were false proofs: for a unit that is lost at its
minimum (seed 13), for a restored area with a lost must-run unit (seed 22), and for a restored area without ties (seed 96). In the fourth a narrowed
tie lost its ramp after an outage that covered only kept periods (seed 130).

Seeds 0 to 199 were played once, before those last two fixes. 197 passed, seeds 96 and 130 failed, and seed 127 met a mistake of the chain's own. All three
pass at 509f417. The chains that passed had 2,016 runs, with 1,764 bounds and 128 proofs judged, 482 forced trips, 64 holds and 118 restores.
Five chains shared three cores, and 51 feasible what-ifs were late after few rounds, which a chain only counts.

The chains' own mistakes were a lost unit's output that was clipped below its minimum, a central solve whose slack made a schedule exist
where 0.004 MW was lacking, `--back-to` in a study without times, and a race between threads for a command's exit status.

**One check was replaced.** Since B14, a run that names no period chooses again when it is overtaken, and its deadline may then come forward.
*One outcome* and *passed hours* forbade that, and failed the first day with events. They now allow it for such a run alone. In return
*survives* no longer excuses `horizon_moved` for a what-if, nor for a slot or a plain run that had a period left, which breaks it 16 times in one run at 5489f1a.

**A second reader found that replacement less strict than it had to be.** Once a plain run had been overtaken, *one outcome* took any number of later
deadlines from it, in any order, even with an unchanged past. *Passed hours* let it keep every period up to its decision, whenever it had chosen.
Now the only other deadline is the one asked for, in replies with another past, and never after the new one was shown. The choice is judged by the first reply that shows it.
`TestAnOvertakenRunIsExcusedOnlyForChoosingItsPastAgain` has four doctored records that the first replacement passed, and this one fails.
The choice that a run gives up is not judged.

**That was still too lenient.** Any commit counted as overtaking, although it changed neither the horizon nor the past. B14 needs less: a plain run that had a version to
follow keeps its first open period and its deadline, even through a roll. So both checks are now those of 5489f1a, except for a run that was submitted before any client
had seen version 1, and only until a reply shows it with a past. Five doctored records passed before and fail now, four of them in `TestOnlyTheFirstVersionLetsARunChooseItsPastAgain`.
The kept records of `make faults-events` at f210859 and of late copies at 8ca28e5 were judged again, and keep every promise.

**The first full day with events found two more bugs** in the fix of B14: see [the run](../promise-checks.md#the-day-with-events).

**The day with events was then run again,** at 26765f4. It failed after 365 faults, with no commit for two minutes: that was [B25](b25-stop-in-an-election.md). At 370d71f it ran to its end, with 366 faults and 247 versions.
It kept the stricter checks, but broke *outages* for one what-if: that was [B26](b26-outages-for-a-queued-what-if.md). After that fix only `make faults-copies` was run, which kept every promise.

***Resumes* is stricter too.** It let an overtaken what-if with a past return to pricing, which hid [B17](b17-what-ifs-began-again.md). It no longer does, and eleven kept records pass it.

**The new runs' own mistakes.** The first run with restores was judged to have three runs without an outcome. Those were forgotten runs, as a restore allows, whose unanswered calls the checker had kept.
One revoked worker with 32 connections did no harm at 5489f1a, which shares an area's places out by holder, so the story has 16 workers. In the first schedules with transits the last run, which has a
minute, missed its deadline beside an area whose calls took 4 s. Now a run with an hour must cope with that area, which is quick again for the last.
The simulator's liar can end a what-if early, and its area then has no plan for it. That was excused at first.

**A second reader** judged those changes. The excuse hid a bug, [B33](b33-what-if-plan-on-one-word.md), and is gone. The story with 16 revoked workers is the harder one, since it harms 5489f1a and the first did not.
The first form of the schedules with transits was indeed wrong. In seed 45 its last run was converging, had waited for 14 calls of 4 s, and needed more, which no promise forbids.
But the replacement was less strict: the run with an hour could be refused for other reasons than its deadline. Now it must commit, unless a group was restored.

**Limits.** Under load only the coordinator is restored, and not in a day of operation. The liar speaks only at the border, and takes no part in its group's log. The ties of `make faults-events` still have no ramps.

**Attempts that failed.** Unmounting an archive that already had versions did no harm at 5489f1a, and nor did holds beside an integer-only area with the usual stories.

**Cost.** A central solve for each result with a past, about 1.3 s of processor time each. `make test` plays four chains, of about 30 s of processor time each. The two new kinds of schedule add about 40 s, and their planted bugs three builds.
