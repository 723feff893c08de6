# Checks that see what they had been taught to overlook

Independent tests found versions with plans that no area had confirmed (W201 to W206), while the project's own checks passed. Several of those
checks had been loosened after a failure, or never reached the case. `make planted` had also missed four of fifteen bugs.

## Absences

The chains rolled only if `status` said that the vote covered it, revised only areas that stayed, and had no faults during an absence.
Now the frozen area gets forecasts and outages, the run asks for whatever it likes, and every version is judged against the files that the area had.
A vote without a tail, or a revoked one, excuses a refusal only if the judge's own solve finds no plan either.

Chance seldom draws the four or five steps that each known bug needs. So `tests/chains/test_absences.py` plays them in order, with the same judge.
On the programs of a60cfe41 all seven fail, and each in the judge, before the test's own assertion:

| Bug | What the judge says |
|---|---|
| W201, W202 | A unit runs during its outage, in periods 8 and 9. |
| W203 | The balance is 200 MW off in periods 0 and 1. |
| W204 | A tie passes its ramp by 80 MW. |
| W205 | The balance is 5 MW off in every period. |
| W206, KW1 | The published past has changed. |

Two of the first four random chains failed on `frozen_gap_bound`, by 12 and 20. That was the judge's mistake: its rival could move the frozen flows by 0.01 MW
in every period. The rival now keeps them exactly.

Another failed because the judge did not know that [a store's final level gives way](final-levels.md). It now allows that in a run with a past, and charges the least
price that the manual allows. Its own solve still keeps the level, so it would not see a refusal that giving way could have avoided.

The fault harness now takes `--absent` with a day, and has the check *past*. It still takes the gateway's word for a missing tail or a revocation.

## What-ifs that start over

*Resumes* had been changed to let a what-if start over after any fault of a gateway. That is KB4: a gateway's first leader keeps a what-if's
states only in memory. Such a fresh start now breaks *what-ifs resume*, which has its own name so that it hides no other setback.
`TestAWhatIfResumesAfterItsGatewaysFailover` showed it every time. It [has since been fixed](bugs/kb4-what-ifs-that-start-over.md), and *resumes* is whole again.

## Planted bugs

Run again at a60cfe41, three at a time on seven cores, all four that had been missed were caught. The folders of the misses are gone, so their
cause is not known. But the script had three weaknesses:

- Most stories were told a fixed number of times, though timing decides whether they meet the bug. They are now told until the evidence appears, for up to 60 versions.
- `unchecked-comparison` needed luck. `flipped-bits` took eight minutes and 84 versions to hit it. The new story `flipped-claim` damages the record that every write compares.
- Any complaint of the right promise counted. Two of these runs broke *once a slot* without any bug in the timetable, which would have "caught" `forgets-missed-slots`.
  The evidence must now match a pattern. A miss says whether the run ended early.

No control run was made of each pattern on a build without its bug.

## Every run

Three to five clusters shared seven cores throughout, and all runs used seed 1 unless they are chains. The fault runs with `--absent` told a few stories each, without storms.

| Commit | Run | Result |
|---|---|---|
| a60cfe41 | The old `catch`: the four missed bugs, and `deleted-scenario-runs` | All caught. At least two runs also broke *prompt* and *once a slot*. Under `plans-the-past` one slot was refused since a solver "keeps failing", though its three calls succeeded. That was **not explained**. |
| a60cfe41 | `test_absences.py` | All seven **failed**, as above. |
| 30661264 | `test_absences.py` | Six passed. One **failed** because the judge wanted a tail that the tie could not ramp to. The judge was corrected. |
| 30661264 | The new `catch`, in three parts, with the two patches of fbfdd9b3 | All 19 caught, each at the first try. |
| 30661264 | `--absent --events` | **Failed** *feasible*: [W360](bugs/w360-plan-for-later-files.md). It also failed *absent*, since the harness did not record that slots allow a hold. |
| fbfdd9b3, 011afed3 | The same, twice | Interrupted: the first since the study's files gave no vote a tail, and the second for a newer build. |
| fbfdd9b3 | Chains 2, 3, 18, 75 | 18 and 75 **failed**, by the judge's slack. |
| 011afed3 | Chains 18, 22, 75, 78 | Passed. Newer Python code was merged while they ran. |
| cc557db4 | `--absent --events` | **Failed** *feasible* and *outages* by [W370](bugs/w370-reopened-periods.md), and *what-ifs resume* by KB4. *Steady*, *absent* and *in force* failed too: they did not know rolls and `followed`, and were corrected. |
| cc557db4 | The same, with the harness of 28d0cb29 | **Failed** *feasible*, eight times. The five complaints that were read fit W370. It judged 37 plans of absent areas on new files, 29 of them after a roll. |
| cc557db4 | `--absent --areas 4` | Passed: 41 versions, 11 faults. |
| cc557db4 | Chains 2, 3, 6, 31, 90, 98 | 98 **failed**: a vote was revoked although a plan exists. It is of the kind of H203, with the outage in the tail's second period. |
| cc557db4 | Chain 135 with `--faults` | **Failed** on a final level, after its absences had passed. |
| 36f1784b | `TestPromisesHoldUnderFaults` | Passed, with KB4 twice as its expected failure. |
| ae47582b, with the judge of final levels | Chains 0 to 3 and 135, and `test_absences.py` | Passed. |
| b708c576 | `TestRunsCommitDuringPartialPartitions` | Passed. |

In two of these runs a cut-off area took about 36 s to plan again. Those jobs share the what-ifs' lane, and got hardly any processor time: see KH7.
`TestWhatIfsGetAShareOfWorkersThatAreNeverIdle` had one fixed seed, and now has one for every 5,000 `-schedules`. It passed with the four seeds that were tried.

## A second reading

Somebody who had not written these changes read them against a60cfe41.

| Check | Is it as strict? |
|---|---|
| `planted/catch` | **Mended.** It is stricter in wanting each bug's own evidence. But all six bugs for *linearizable* had moved to *monotonic*, so nothing real showed that Porcupine sees anything. `serializable-read` is caught by it again. Each bug also has more chances than before, so a catch says less about how soon an ordinary run would see it. |
| `no-catch-up.patch` | Yes, but it plants two faults. It shows that the harness sees a lost version once a reader can, and no longer that it would notice the loss of the first guard alone. |
| `PROMISE-LIST.md` | Yes. No promise was dropped or weakened, and P273, P274, P310 and P313 promise more. P262 named a deleted test, and now names its successor. Every other test that it names exists. |
| `pool_stories_test.go` | Stricter. The old seed and limits remain, beside more seeds. |
| `tests/upgrade` | Yes, for the three earlier builds, and prices are checked too. The new fixture of a60cfe41 loads its unchanged folder once before the edit, because unpacking moves the folder. So no test there edits first after that upgrade. `TestARecordOfFormat6ServesOnlyThePersonWhoLoaded` has such a record. |
| `TestAMemberThatHasJustStartedAnswersAloneUnlessTheCoordinatorRefusesIt` | **Mended.** It rightly wants the ledger's word, but had lost the only case in which an accepted member answers before the wait is over. `TestAMemberThatTheLedgerConfirmsDoesNotWaitAnyLonger` has that. |
| `TestNoAcknowledgedWriteIsLostUnderFaults` | Yes. It skips one harm only where the file to harm does not exist, and draws the same random numbers. |
| `TestASoundStoreOfManySmallRecordsPassesInspection` | It is unchanged. It showed [H488](bugs/h488-garbage-condemns-a-sound-store.md) only by chance, so it would not surely fail without that fix. A true cycle keeps its own test. |
| The fuzzer of answers | Yes. The copy only keeps a trick from changing the coordinator's own task, which no area could do. |
| *Absent*, *survives*, *past* and *carried* at 7f62ced2, and the simulator's `hadNoPlanFor` | Stricter, but for two new excuses. A what-if from before version 1 may be refused for want of a standing vote, which is right. And a plan may change on the same files if the gateway answered no read of what is in force meanwhile. That goes by the harness's reads of the flows, and not of the plan. The kept periods are still compared. |

## The stories that went with the guesses

Adoption replaced the inference of what a cut-off area had followed, and 25 of the simulator's stories were deleted with it. Somebody who had not made that change read each against 01ec76e4.

| Stories | Verdict |
|---|---|
| All of `contact_stories_test.go`, and those of `in_force_` and `followed_` that ask whether a plan counts as followed | They assert the inference itself. `TestAPlanIsServedAndContinuedIfAndOnlyIfItWasAdopted` has their faults, with and without an adoption. The privacy story and the lone follower's are no longer expected to fail. |
| Those in which a missed version awaits a plan, or is planned again for earlier periods | No version awaits a plan now. The story of a hold from a trip onwards has moved unchanged. |
| An area's wrong clock, a run that a missed version overtakes, and a what-if that begins again after missed versions | **Lost without need, and restored** in `missed_versions_test.go`. They pass. In the first, both missed versions now have the adopted plan whatever the clock, as `docs/absence.md` says. |

The same reader went through the lines that the method's, the workers' and the negotiations' tests lost between 752c855e and 0953fde8. They follow renamed code, or turn an expected failure into a plain test.
The test of a failed transit has a successor in `band_test.go`. One is **wider**: `test_shedding_first.py` lets an integer-only engine leave one price null, which the manual allows. The archive's and the planted bugs' changes were not read.
