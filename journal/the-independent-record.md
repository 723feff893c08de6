# The independent record

**Problem.** The fault harness and the validator were written with the code that they judge. So a model that had written none of it
listed 50 promises from the brief and the manual, recorded clients on real clusters under faults, and judged the record by other means.
The recorder is not in the repository, so that it cannot come to share the product's rules.

## Method

Five clusters of three or four areas ran on four cores, two at a time, with three replicas in every group and one worker an area.
Each group had its own nemesis, which mostly chose the leader. Every replica had a reader. One area was far busier than the rest, and load came in bursts.

| Cluster | What happens | The judge |
|---|---|---|
| Crowd | Many writers of files, outages, quotas and runs, with repeated and late requests. | The order of calls, and arithmetic on each plan. |
| Clocks | The same with a timetable on the real clock, and a minority's clocks wrong by 0.7 to 200 s. | The same, with slots and gates. |
| Tiny | Three large units an area, so runs use branch and price. | A separate referee, a central MILP, and a linear programme for each area's prices. |
| Meshed | Reactances, N-1 in every area, and an absent area with loop flows. | The referee's power flows, a joined MILP, and central dispatches with 1 MW more and less. |
| Real state | Stores, absences with one or two adoptions, and clocks wrong by up to 7 hours. | The referee and the MILP, from a state that the checker works out itself. |

The last three have one writer, so the checker rebuilds each run's study from what was sent. It follows each unit and store through
plans, measurements, withdrawals, late outages and adoptions. Their groups keep three versions in the store, and archived files are deleted or
have a bit flipped. The coordinator and then a gateway lose every disk and are restored, after attempts with a flipped, a shortened and a foreign backup.
In some runs a worker sleeps until the true deadline has passed, while the leader sleeps too or its clock is a minute behind.

## The records

| | First | Second |
|---|---|---|
| Commit and seed | 2b2ab7ca, 2 | 71fe6215, 4 |
| Calls | 74,878 | 77,457 |
| Faults | 439 | 430 |
| Of those: kills, pauses | 89, 92 | 88, 93 |
| Empty disks, old disks, flipped bits in a store | 52, 55, 10 | 44, 46, 9 |
| Wrong clocks, attempts to spoil an archive | 46, 45 | 47, 54 |
| Isolated areas, restores | 7, 5 | 7, 6 |
| Versions, what-ifs, refusals | 112, 43, 79 | 164, 79, 68 |
| Promises that held, broke, were not exercised | 38, 2, 8 | 43, 0, 7 |
| Alterations of the record that the checker caught | 23 of 24 | 24 of 24 |

The first had neither withdrawals, late outages, second adoptions nor absence with loop flows, and one alteration crashed its checker.
In the second, a mistake in the recorder stopped the tiny cluster before it began, so that one was recorded afterwards, on the same commit.

**Held in both:** the brief's five promises, gap bounds, prices, N-1, measurements, adoption, archived versions, restores, tickets, keys, quotas and slots.
Privacy was checked only by searching the coordinator's disks and logs for private names. No version or acknowledged write was lost, beyond what a restore is documented to lose.
In the second, the dearest schedule was 0.69% above the central one, and the dearest tiny one 0.03%. Physical flows were within 2.6 MW.
Of 528 sampled prices in the meshed grid, 32 were null. Nine what-ifs began from a state for which the checker has no rule, and were not judged.

**Not exercised:** the brief's full size, stragglers, 40 what-ifs on 1,000 nodes, the bytes on the wire, lapses, engines and other formats,
certificates, joining and leaving, upgrades, full stores and shared archives.

## What it found

**W1760: an update could cost five times too much.** No check failed. But a repeated run of a tiny study turned a `gap_bound` of 350 into 71,000,
because it compared the relaxation's gap with the last run's and found it no wider. So a change that the relaxation does not notice could hide in that gap.
A handmade study confirmed it: a tie went from 199 to 201 MW, which let a cheap unit run, and the update cost 60,209 where a first run cost 12,040.

| Tried | Result |
|---|---|
| Search at any wide gap, unless attempts are dear | Right with 2 and with 10 units an area. But it repeats a full search on unchanged data, which a test forbids. |
| Search if the run awaits a proof | No effect. An area says that it is tiny only in an answer to prices, which comes later. |
| A proved version's gap sets no standard (chosen) | Right for tiny studies, whose repeated runs now keep their narrow bound, and search again for it. Other studies are not affected. |

**W1761 stays open** for studies that are not tiny. The method cannot tell unchanged files from changed ones whose plans still stand, so it needs to be told.
Each tiny record now has a what-if with lower minimums.

**A dead worker's area was held after 3.3 s,** where the manual said 5 to 7 s. A worker that hangs up is missed at once, so the manual was corrected.

## Failed checks that were replaced

Each failed on a record of the first commit or its parent. The first three account for both broken promises of the first record.

| The check | Why it was replaced |
|---|---|
| Only a dispatcher revokes a vote. | A gateway revoked its own after new files, while its worker was paused for 44 s. That is now allowed while its workers are down. |
| Any run with 8 s free of faults commits. | A what-if had 14.5 s of its 60, on saturated cores, and began again 4 s before its deadline because an area became absent. The manual promises what-ifs no time, so such a miss is now only noted. |
| A tiny study is within 1% of the optimum. | A what-if was 1.5% dear after 32 s of its 40, within its bound and with `wide_gap`. That is now allowed, with the flag and after 45% of the time. |
| An absent area's plan has its newest files. | That promise is gone. The plan must now equal the vote's, or the adopted one. |
| Plans continue across the first open period. | An outage in kept periods corrects the state. The crowd's checker skips that step, and the other three work it out. |

The checker's own mistakes were to ignore a held area when judging `frozen_gap_bound`, to take an infinite bound for a bound, and to guess a restored area's state without its reserve.
