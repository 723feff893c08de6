# The long checks, after the fixes of a60cfe41's bugs

Each fault target ran unshortened, with seed 1, on three cores of its own unless noted. Up to four ran at once, and shared one disk with other work.
They took the newest code as they began, so none has run on the last commit.

## Fault targets

| Target | Commit | Result |
|---|---|---|
| `faults`, `-day` | 189f2c0b | Passed, in 29 and 16 minutes. |
| `-restores`, `-hostile` | 2311b5bf | Passed. |
| `-hold`, `-disks` | 58649298 | Passed. |
| `-bids`; `-held-bids`, `-partitions`, `-clocks` | 1a7a4923; 24349a8c | Passed. |
| `-pool`; `-flips`; `-slow` | 4b574199; acbd8fec; 6ff94253 | Passed. |
| `-archive`, `-copies` | 2311b5bf | **Broke** *prompt*, and the second *once a slot*, while the solvers were loading: [KH8](bugs/kh8-solvers-load-after-a-restart.md). Both passed with its fix. |
| `-events` | 58649298 | **Broke** *once a slot* by KH8. Not run again. |
| `-storage` | 58649298 | **Broke** *prompt* and *once a slot* by KH8, and *bounded* six times by the judge's mistake below. The same record now keeps *bounded*. Not run again. |
| `-absent` | 189f2c0b | **Broke** *prompt*, since the harness's proxy opened thousands of abandoned connections after a cut. **Broke** *survives*, which judged a what-if against the wrong version. |
| `-absent-day` | 189f2c0b | **Broke** *absent*, which did not know that a gateway awaiting a decision serves no plan. |
| `-absent-day` | acbd8fec | **Broke** *available*, and so ended early. Runs went on, but missed their slots of 4 s. Since KH8's fix the solvers get less of saturated cores. |
| `-loops` | 54b4f52f | **Broke** *available*, and so ended early. Its 18 workers had three cores, and each run improved for about three minutes. |
| `-loops`, on six cores | e275e916 | Passed. |
| `-chains` | 3daab87a | One of 24 **failed**: the judge did not list a refusal's true reason. |
| `-absent-day`, on six cores | 90114039 | Kept *available*, and **broke** *absent* three times: [B543](bugs/b543-an-absent-plan-differs-between-versions.md). |

## Other checks

| Check | Commit | Result |
|---|---|---|
| The 119 cases that first showed the bugs up to 251 | 189f2c0b | 117 are gone. H203 **still shows**. W226's script does not expect its run's refusal. |
| `make planted` | 189f2c0b | 18 of 19 caught. `no-catch-up` was **missed**: it lost a version, but the coordinator then refused to name the latest. The plant now removes that guard too, and was caught three times of three. |
| `make fuzz` | 58649298 | **Failed**, since the fuzzer overwrote the task that it answered. It passed at 969dcf0d. |
| `make chains`, seeds 81000 to 81199 | 6e0ddce6 | Ten **failed**. Four were [H535](bugs/h535-a-limit-keeps-its-price.md), and six the judge's. |
| `make differential` | 0b1c8f99 | **Stopped** after 155 of 1,000 seeds, which took 33 minutes on five cores. It had eight findings: three runs unfinished ([H515](bugs/h515-a-slow-area-creeps.md)), and five dearer when warm or under a wider limit, all beside a slow area (W17). |
| The brief's straggler, 40 s a call among twelve areas | 5a5e777c | A scarce day (83001) committed in 53 s and a solar one (83002) in 720 s, both on the same three cores. |
| `.ci/run`, beside other work | ee0b3d3a | **Failed:** a simulated run that H487's fix had made too slow, a lambda that could not be pickled, and the list of known issues. |
| `.ci/run`, beside other work | f6a808fb | **Failed** on a link to this page, which was not yet written. |
| `make test` on two cores | 2311b5bf | Passed, in two hours. |
| `go test -race`, without the simulator and the fault runs | a7b9f16c | No race in 33 packages. Nine **failed to build**, since the build cache was cleared meanwhile. They passed at d9c8e825, and so did the simulator with 200 schedules. |
| `make chains`, seeds 82000 to 82199 | 5a5e777c | No pricing stalled. Two **failed** on a refusal's reason: one by the judge's mistake, and [H544](bugs/h544-refused-for-other-ties.md). |

Later, `faults-absent` passed at 5a5e777c, the day of 96 runs passed with five areas, and `.ci/run` passed at 24a9fc82 and 3c8f91ec.

## The second pass

The machine was full throughout. The code after fb60d12c differs only in the listing of lost versions, a day's areas and a PyPSA store's set point.

| Check | Commit, cores | Result |
|---|---|---|
| `faults-chains` | 3c8f91ec, 3 | Passed. |
| `faults-events`, `-storage` | 3c8f91ec, 3 | **Broke** *feasible* and *bounded*, since the judge took the rehearsal's day for 24 hours. Judged again, both records keep every promise. |
| `faults-absent-day` | 3c8f91ec, 5f54c27c and 737fab93, 6 | **Failed** three times by the judge's mistakes, B543 and B562. Judged again, the records keep every promise. |
| `faults-absent-day` | 890d42aa, 6 | Passed. |
| `faults-pool` | 265ef960, 3 | Passed. |
| `faults-flips` | 267a5d78, 4 | **Broke** *available* and *prompt*, and ended early. Other tests had been put on its cores. A price call took 11 ms before that, and 155 to 208 ms in the minutes without a commit. Not run again. |
| `faults-events` | fb60d12c, 4 | **Broke** *available* and *prompt*, and ended early. That is [H605](bugs/h605-late-slots-hold-back-a-run.md). The late reads came while other tests shared its cores. |
| `faults-events` | 82f474d9, 6 | Passed. |
| `faults-day` | 6be51216, 3 | **Broke** *available* at once, and ended early. Price calls took 111 to 140 ms, and nearly every slot missed its deadline: H605 again. |
| `faults` | fb60d12c, 3 | Passed, in 47 minutes. |
| `faults-hold`; `-restores` | 6be51216, 4; 82f474d9, 3 | Passed. |
| `faults-archive`; `-bids`, twice | 841b73ec, 4; also ccd1498f | Passed. |
| `make chains`, seeds 85000 to 85099 | 82f474d9, 6 | All passed. |
| `make differential`, seeds 90000 to 90199 | fff118ef, 3 | **Failed** for W17: one study shed load needlessly, three were over 5% too dear, seven dearer when warm and nine under a wider limit. One run of about 1,550 was unfinished. A second checker objected to an intraday run that missed two final levels, which the manual allows at a price. One of those was forced, by arithmetic. |
| The independent record | 6be51216, 4 | No promise broke. 56 held wholly, 57 as far as it reached, 33 cannot be judged from it, and 69 were not exercised. |
| The cases that first showed the bugs up to 251 | 82f474d9, 4 | 116 of 119 are gone. H203 and H220 **still show.** W226's script does not expect its run's refusal. |
| KH2, KH3 and KH4 at 900 s | 8 cores | KH2 was **refused** before its fix, and committed after it. The others committed. See their own files. |
| `.ci/run` | fb60d12c, 12 | Passed. |

Then `faults-absent` passed at fb60d12c. At ccd1498f so did `-day` on six cores, `-hostile` and `make demo`, while `make fuzz` **failed** with [H606](bugs/h606-tampered-answers-make-fixing-panic.md), and so left its later targets out.
`faults-storage` **broke** *available* on three cores ([H608](bugs/h608-long-calls-begin-again.md)). On three cores `planted` caught 14 and **missed** four, whose runs ended without a commit.
**Not run in this pass:** `-loops`, `-slow`, `-clocks`, `-partitions`, `-disks`, `-copies`, `-held-bids`, `-race`, the suite on two cores, and `make test` three times in a row.

## The third pass

CI **failed** at e2ed776a: see [B607](bugs/b607-the-suite-fills-a-disk.md). The code after e111f83d differs only by the fix of W656.

| Check | Commit, cores | Result |
|---|---|---|
| `faults-storage`; `-partitions` | e2ed776a, 6; 3 | Passed. |
| `faults-loops`; `-disks`, `-held-bids` | 5f577bdd, 6; 3 | Passed. |
| `faults-copies` | 5f577bdd, 3 | **Broke** *available*, and ended early. All 38 slots were refused: H605. |
| `faults-copies` | e111f83d, 6 | Passed, which does not show that H605 is gone. |
| `faults-slow`, `-flips` | 49a0c6c1, 3 | Passed. |
| `faults-clocks` | e2ed776a and 78b0cb29, 3 | Passed. |
| `make planted` | 28ee61c1, 6 | All 19 were caught. |
| `make fuzz` | Between 5f577bdd and 78b0cb29, one worker | Every target passed. |
| `faults-absent-day`; `-events`; `faults` | 5022bfcf; b4c977b8; 9b624a0c, 6 | Passed. |
| `faults-hold` | e111f83d, 3 | Passed. |
| `go test -race`, without the simulator and the fault runs | 4a658dab, 3 | Passed. |
| `.ci/run` | b775a0d1 and e111f83d, 14 | Passed, in 24 minutes. Its temporary files took at most 2.5 GB, sampled twice a minute, and the checkout 2.6 GB. |
| An independent record of about 118,000 calls | e2ed776a, 4 | It **broke** nine promises, by W616, W617, H618, W621, L622 and H627. 54 held wholly, 58 as far as it reached, 33 cannot be judged from it, and 61 were not exercised. |
| Its first six parts again | e111f83d, 4 | Four held. One showed [B657](bugs/b657-status-names-no-version-after-a-restore.md). One **complained** of P58 and P59, for a slot that planned a period which had begun. No version had that period, and the plans' starts differ only in `x-unplanned_until_unix_ms`. |

**Not run in this pass:** `-absent`, `-archive`, `-bids`, `-pool`, `-chains`, `make chains`, `make differential` and the cases up to 251. The fixes from 607 on were not timed against a60cfe41.

Many of the bugs from 628 on were caused by this pass's fixes, as their files say. The fix of W631 was undone.

## What the fixes cost together

a60cfe41 and 8b50670c ran in turn, three times each, on 32 cores that did nothing else. The figures are medians, from `python -m bench targets`.

| Case and seed | Cold, s | Update, s |
|---|---|---|
| `hours` 91100, ordinary | 2.6 and 2.7 | 1.6 and 1.7 |
| `hours` 91101, scarce | 2.4 and 2.4 | 1.7 and 1.8 |
| `hours` 91102, solar | 3.0 and 3.0 | 2.3 and 2.4 |
| `continent` 91200, ordinary | 33.8 and 32.4 | 25.1 and 25.2 |

No difference shows beyond the runs' own spread. Slow areas and engines [do take longer](when-to-stop.md#what-it-costs).

## The judges' mistakes

Two checks called a true gap bound false, because their rival had an advantage. The fault check's could charge stores in periods that had passed, which the manual forbids.
The chains' missed the same final level as the run, and only the run paid for it. The first may explain the earlier complaint of *bounded* in `faults-absent-day`, whose record is gone.

Readers who had not written them found these changed checks less strict, though each for a reason. The others are as strict or stricter.

| Check | What it now lets pass |
|---|---|
| Both rivals above | A cost that comes from the product's own rule |
| The chains' `_can_meet_tail` | A missing tail that needs a trip which the earliest roll lacks. It counts under H203. |
| The chains' `_judge_frozen` | Another plan in a missed version that reopens periods on new files, if it is within 1% of the whole cost |
| The fault check's `wasUnread` and `noVoteCovers` | Other open periods after a plan that nobody could read, and a what-if's refusal that any version of its time explains |
| The testbed's relay | It drops a connection whose caller has gone, so fewer late requests arrive. |
| `test_short_deadline.py` | It is a rehearsal with fixed times, and no longer a real cluster. |
| `tests/run` | The fault tests have a session of their own, and so a larger share of the processor. |

## Independent tests of the first pass

Three searches at 2311b5bf made fifteen finds: nine in the clients and connectors, three in `load` and `revise`, and three under a recorded load of about 120,000 calls.
That record was held against all 216 promises. It kept 41 wholly and 50 as far as it reached, and broke seven, by H509, H510 and W508. Of the rest, 47 cannot be judged from such a record, and 70 were not exercised.

Five more tests read the fixes and tried them on real processes. Four of them made 24 finds, of which the fixes had caused 19.
The fixes of W423, of W476 for model files, and of W217 for studies without times were undone. A sixth, of twelve minutes, read the repairs of the bugs from 522 to 542. **It tried only W523 and H528 on a cluster.**
W508, H474, W514, KH24, KH26, B473, B496, W499, W501, W505 and H507 were only read.

## Leads

- After a what-if's job is dropped, the next new plan takes 12 to 17 s. So does `outage` in an area that is cut off with an undecided vote.
- One of six studies of like units is still refused at 15 s on one core, as in H487.
- By reading: a long step now delays its own run's refusal, and a fast feed reaches a cut-off area's limit of 192 changes sooner since W508.
- A page of `ListVersions` that would begin with a lost version fails. Far more than 3,000 lost or archived void numbers could pass a read's 4 s.
- A reader of all areas may pass over a returned area's plan, with a warning, in the moment after its gateway restarts.
- When `party status` merges a backup's fork, the card changes without a word.
- A shared limit that is broken only in the kept hour had no quiet LIMIT notice, once.
- A stored plan of an own solver that is published again unchanged does not say what it sheds, until it is planned again.
- The MATPOWER reader takes a table after `endfunction`. A scenario's folder cannot hold a twin's file.
- Seen once each: a store past its reserve had no working leader after its leader died, and a revoked coordinator of one took writes after `party move`.
- If every remaining party is restored, an area that had left earlier is refused as ahead when it returns.

## Once each, while the pilot and the second round of speed work were merged

Each fault target had five or six cores of its own, and was run on whatever had been merged when it began. The others ran at a low priority on busy cores.

| Check | Commit | Result |
|---|---|---|
| `faults-absent-day` | 0953fde8 | **Failed** *feasible* 20 times. Missed versions had plans that were confirmed only from a later period, and a frozen plan [ignored a measurement](unfit-openings.md). Both are fixed. |
| `faults-hold`, `-absent`, `-events` | 0114ee13, c7d07962, 37555db6 | Passed, in 17, 27 and 17 minutes. |
| `faults-disks`, `-copies`, `-hostile` | 269d06de, cdecdb1a, efa82779 | Passed, in 10, 5 and 4 minutes. `-hostile` passed again at 10058fc6. |
| `faults-held-bids`, `-bids`, `-storage`, `-clocks` | 32d6965c, 26776968, c320db9a, 32d6965c | Passed, in 5, 3, 18 and 16 minutes. |
| `chains`, seeds 150000 to 150199 | c7d07962 | 172 passed, one crashed the judge, 18 then went unreported, and **nine failed.** Six were refusals that the safe step for shedding had just caused. One broke a ramp after a measurement just under the minimum, one lost its tail, and in one the judge's price was wrong. All causes are mended, and seven were replayed. |
| `differential`, about 145 seeds from 170000 | | **Failed,** and stopped early. Two updates were dearer than a cold run (W1637), and two studies unproven. Four draws lacked a consent, and once the second checker did not know that a level gives way. No false bound or wrong price. |
| `fuzz`, at 30 s a target | 54e3c6cf | Passed. |
| `go test -race ./internal/...` | 68a6eb89 | **Failed,** with no data race. Two tests were broken at that commit. Six failed in `replica` and `daemon` while starved, and have not been repeated under the detector. The simulator was stopped after 24 minutes. |
| The scripts of the earlier bugs | 37555db6 | 21 were gone. B701 showed, but its script needs a quiet machine, and its own test passes. Two stop at a message that their fixes added. |

Later, `-partitions` passed at 33868b8a. `faults-absent-day` **broke** *survives* twice at bca8af3d, on refusals that were never judged, and seed 1022 of `faults-chains` **failed** by H1750.
Two days at sixty areas ended unjudged, when their judge ran out of memory. [The checks of 0634bfae](checks-of-0634bfae.md) came next.

Not run in this pass: `faults`, `-flips`, `-slow` and `planted`. `-day`, `-pool`, `-loops`, `-archive` and `-restores` last passed before these changes.

## With the replay

| Check | Result |
|---|---|
| `make chains` | 87 of 200 seeds ran, and 84 passed. Two failures were the judge's, and are mended. The third is W2761. |
| `make faults-archive`, `make faults-restores` | Passed, before the last change to the archive's refill. |
| `make faults-absent-day`, beside the whole suite on the same cores | **Failed.** It committed 21 versions in its first three minutes, and none in two minutes once the suite had begun. The harness then stopped before its last reads, which broke five more promises, *atomic* among them. Each plan that it names was served by at least one replica, and no read of one said that it was missing. |
| The scripts of the known losses and leaks, and of the unlisted bugs | 28 of 29 no longer show. U8 does. |
| The suite, on busy cores | **Failed** three tests. One was outdated by B2732, one [timed the machine](a-steady-suite.md#a-test-that-timed-the-machine), and one is [W2898](bugs/w2898-an-update-beside-an-engine-is-dearer.md). |

## With the quicker runs

| Check | Result |
|---|---|
| `make faults-absent-day`, at c51caf44, on eight cores of its own | Passed: 344 faults and 320 versions in 16 minutes. |
| `make chains` | 49 fresh seeds passed, and so did 158, which had shown W2761. |
| Random histories of the past | Of 530 fresh ones, one showed W3101. **Seed 714 fails** in both formats. By its trace it meets the limit that nothing before a checkpoint changes, which the model lacks. |
