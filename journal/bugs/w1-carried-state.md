# W1: The state at the start of a run had several sources

**State:** fixed. What was left after the patches below went with [the migration](../migration.md), which replaced the question to the ends and the copies in the background.

**How it showed.** In fourteen ways, none of which needed a fault. After a roll, a version under a scenario, an outage, a hold,
a restore or an upgrade, the next run could break a ramp or a minimum time, claim a false gap bound, give a false proof, or price
until its deadline.

**Cause.** The coordinator and the two ends of a tie each worked out the starting state for themselves. The areas also stored it
after bending it to that run's data, so a scenario rewrote the past.

**The fix** is one rule: what was committed is recorded as it was, and allowances are made on a working copy.

| Who | What it does | Where |
|---|---|---|
| The coordinator | Records with each version the flows before its horizon, with the ties' ends, even for ties that the version lacks. For a version without that record it looks in the versions before. It gives the starting flows to the method, to the rule for trips, and in the brief to both ends. | `publish/carried.go` |
| An area | Keeps `initial` unbent, with the units that the version lacks. It uses its own figure for a flow if that is within 0.25 MW of the published one, and otherwise the published one. If it has lost its plan, its file's initial conditions get the allowances of a roll. | `area/model/rolling.py` |
| Both ends | Decide from the published flow whether a tie has tripped, so they decide alike. A flow that only rounding has stranded spreads that over its steps, by at most 0.005 MW each. | `area/model/ramp_start.py` |

If an end's own flow differs from the published one, it plans within the ramp from both. The stopping test uses that same set, so
it can pass. The bound for the gap, and any proof that no agreement exists, come from a second model that ramps from the
published flow alone. They are therefore true for the published past, and for any narrower one. New plans that miss the base
version's flows no longer beat plans that agree exactly.

The method gives a tie that has tripped the same flows as its ends do. It used to drop that ramp altogether. A random chain then found
a run whose ends agreed, while the targets crept towards them until the deadline.

We considered having the coordinator add an allowance to the bound. It cannot: the worth of a ramp that binds inside one area is
not in any multiplier that crosses the border.

**Tests.** `tests/cluster/test_starting_state.py`, `tests/area/model/test_starting_state.py`,
`tests/negotiation/test_mismatched_past.py`, `TestTheStartingFlowIsFoundInTheVersionsBefore`, and the random chains of `tests/chains`.

**Cost.**

- `Brief.starting_flows`, `Brief.rolled`, `Brief.rolled_from_version` and `PlanKey.back_to_version` cross the border. They say only what the area has been told before. `Basis.carried` is stored. The plan's format is unchanged.
- An area whose past differs from the schedule by more than 0.001 MW builds a second model, and proves each bound twice.
- After an upgrade or a restore, the leader reads back through the versions of the present horizon, until a new one is committed.
  Before it archives one of them, it stores what it has found with the next version and with the latest.
- After a roll, a worker also gets and reads its area's plan from before the roll. From that it corrects a unit's state that an earlier
  build has bent. If that plan has been lost in a restore, the record stays as it is. An archived one is [fetched in the background](#a-plan-from-before-the-roll-that-is-archived).
- The rule holds fully once the coordinator, the gateways and the workers are upgraded.
- An end whose own flow is up to 0.25 MW beyond a descent that is exactly tight takes a first step that is longer by as much.
  No plan could keep both its ramp and the limit. That is [B57](b57-an-ends-first-step.md).

**A second reader** played shortened chains, with the same judge, in settings that `tests/chains` lacks. All of these passed: 26 that began under 5489f1a and 10 under eb95a54,
and were upgraded after a roll and further events; 29 with `--bids-only`; 12 with the plain solver; 8 with networks and reactances, but no loop; 3 with a slow area; and 3 with Egret.
Egret rejected the chains' two start-up categories in most chains, so two of the three had one. Areas that join or leave were only read. Two bugs were found by reading, and fixed:

- Case n remained for own solvers. After a roll and a version without a PyPSA generator, its output before the horizon was lost, and the next plan ramped from 0 MW and not from 100.
  `series_before` now keeps every series: `test_a_version_that_lacks_a_unit_does_not_change_what_it_did_before_the_roll`.
- After a restore or an upgrade, an archive that was out of reach stopped every run. Now only a run that needs the archived flows is refused, and the record is completed
  when the archive is back: see below. An archive that hangs instead of failing was not tried.

**Runs go on without the archive.** That refusal still broke the promise that no run waits for the archive. The record is now completed in the
transaction that archives a version, so the store keeps it. Only a store whose whole horizon an earlier release had archived without that record
can lack it. While that archive cannot be read, the ends keep their ramps from their own records, as under protocol 3, and the method assumes no
starting flow. `TestARunFromPeriod0DoesNotNeedTheArchive` replaces the test that expected the refusal. One refusal was kept at first for such a store, since
a guess could drop a tie needlessly: a run from period 0 that does not roll, with an outage of a tie that has a ramp limit.

**A further reader** narrowed that refusal in two ways. The leader now stores the record as soon as it can read the archive, without waiting for a version to be committed or archived
(`TestAnEarlierReleasesArchiveIsNeededOnlyOnce`, and `TestAKeeperCompletesWhatAnEarlierReleaseLeftOnlyInTheArchive`). And a run goes on if the tie can ramp down in time from any flow that it may have had
(`TestAnOutageThatAnyFlowCanRampDownForDoesNotNeedTheArchive`). The replaced test is as strict: it still checks the record once the archive is back, and
the refusal that it expected broke a promise.

**The ends are asked.** In what remained, whether the tie must trip depends on a flow that the coordinator has never been able to read. Before it negotiates a run from period 0 on such a store, the leader now asks the gateways at
both ends of each tie, if any has a ramp, for the flows in their plans' `initial` (`coordinator/startingflows.go`). If the horizon has never rolled, that says so, and `flow_t0_mw` applies exactly. Otherwise the mean of the two stands in for the published flow, in that
run alone, and is never stored as such. It is within 0.25 MW of the published flow, and the run's bound and proofs are true for it.
`TestARunWithATiesOutageDoesNotNeedAnEarlierReleasesArchive` and `TestWithoutTheArchiveATiesRampStartsFromItsEndsOwnRecords` failed first.

The first attempt asked only about ties that might trip, and left the method without starting flows. A chain that began under 5489f1a, and lost its archive at the upgrade, then priced until its deadline with a mismatch of 0.00 MW.
The second asked only about ties with a ramp. In another such chain a scenario took a tie's ramp away, its ends recorded a flow of 0, and the next run broke the ramp by 49 MW.
So every such run asks about every tie: `TestWithoutTheArchiveTheMethodKnowsWhereARampStarts` failed for both. `TestOfAPlansInitialStateOnlyTheCarriedFlowsOnTheBriefsTiesCross` checks what the reply carries.

It costs one round trip in such a run, and `HoldQuestion.starting_flows` and `Report.starting_flows` on the border. An area has sent those flows before, in an answer. An earlier gateway replies with a vote, so nothing hangs.
One end's record is enough. A run that keeps a period or rolls is not affected.

**A reader of that question** found four faults. Their tests are in `starting_flows_stories_test.go`, and all failed first.

- An area that has joined or lost its plan since the roll makes plans that know of no roll. From its second run on, its reply voided the records of all ties. Its gateway now says that it has no record,
  if the plan's brief told of a roll. Such a reply is also passed over if two other areas know of the roll. One area's word never overrules another's.
- One tie without a usable record voided the others', even if it had no ramp. Now it is only left out of the brief's starting flows.
- A lone end could give any finite flow, such as 1e300 MW. One beyond the largest number of a grid now counts as no record.
- With no usable record the run went on. It could price until its deadline, and two ends without plans started from the first day's `flow_t0_mw`. It is now refused at once, with the tie's name.

That refusal is what remains open. If both plans are lost, the flow is nowhere but in the archive. The latest version's first flow
places it only within one ramp, so a run from that could break the ramp by as much, and a run that had to keep that flow would have no true bound or proof. An earlier gateway has the record, but no message for it. To mount the archive once, upgrade one end's gateway, keep a period or roll ends the refusal.
If the other end has no record, a lone end can misstate the start of its own ties, and nobody has anything to compare that with.
Nine chains then began under 5489f1a and lost their archive at the upgrade, and all passed. In four of them a gateway also lost its plan in a restore, and every end kept the same starting flows through the next three runs.

The test that the recording of `tests/privacy` covers every kind of message had been made to exempt this reply, which was less strict. The exemption is gone. The wiretap now puts the question to a real gateway after a roll, so every search for leaks sees the reply.
`tests/cluster/test_outages.py` has the study of 5489f1a again, with the same assertions and one more, and the dates that moved to 2090 change no assertion's meaning. That file and `test_backups.py` pass.

**A reader of that refusal** upgraded only the coordinator of six clusters of 5489f1a, whose archives were out of reach. Three had never rolled. The next run was refused in all six, though the ends had all that it needed.
An earlier gateway's vote shows whether it has its plan. If both ends do, they keep the ramp from their own records again, and the method assumes no start for that tie. All six runs then committed, and passed the chains' judge.
`TestEndsThatHaveYetToUpgradeKeepTheirRampFromTheirOwnRecords` failed first. The refusal stays if an outage may trip such a tie, or if one of the two has lost its plan.
The cost is the earlier one: until one end's gateway is upgraded, such a run can price until its deadline.

**A reader of that cost** rehearsed two areas whose ramp binds from its start, and kept the start from the method. With calls of 10 s the run took 47 rounds in place of 7, and with calls of 40 s it was still pricing at its deadline.
`test_slow_ends_agree_in_time_on_a_ramp_that_binds_from_its_start` shows that, on the rehearsal's clock. Its other case tells the method of the start, and passes.

**Two hundred chains on one build.** At 4204ead8, `python -m tests.chains --seeds 0:200 --jobs 6` passed all 200, on four cores. They had 2,045 runs, 1,841 judged bounds, 130 proofs, 498 forced trips and 122 restores.
Eight runs were refused at their deadline, and one what-if got no processor time.

**Two more cases** had been admitted above, and now have expected failures.

- *A lone end can misstate its ramp's start* (`TestALoneEndCannotMisstateWhereItsRampStarts`). It takes a dishonest area, or a record that an earlier release has bent, beside the missing archive and the other end's lost plan.
  The coordinator then hears just what a true record of another past would say. To refuse every lone end would make honest runs wait for the archive. The latest version's first flow cannot check it either:
  that places the start only within a ramp, and the ramp may have been revised or lifted since that period was planned.
- *A unit's state that an earlier release has bent stays so* until the next roll, if the area's plan from before the last roll is lost, or is in an archive that cannot be read (`test_a_bent_record_is_corrected_though_the_plan_before_the_roll_is_gone`).

## A plan from before the roll that is archived

No run waits for the archive, so a worker did not get that plan, and a bent record stayed although the archive had the truth. A gateway's leader now copies the plan into its store in the background, once in each term.
`TestAKeeperGivesRunsThePlanFromBeforeTheRollThoughItIsArchived` failed first. The leader reads back through the versions of the present horizon, and the store keeps one more plan, but only if a horizon has as many versions as the store keeps.
A run that reads its inputs before the copy has been made still starts from the bent record, and the next corrects it.

**A reader of that fix** saw its test fail without it. On a real cluster whose archives 5489f1a had written, both gateways made the copy after the upgrade.
By the code, the plan that is copied is that of the last version before the roll. If the run that rolled also went back, it needs an earlier one, which then stays out of reach.

**The next reader** showed that, and that a run which goes back to another roll's version misled the gateway too. It now follows `back_to_version` in the keys, as the coordinator does.
Two of the three cases of `TestAKeeperFollowsARunThatWentBackToThePlanFromBeforeTheRoll` failed first. That costs nothing.
The keys of earlier releases do not say that a run went back, and a gateway keeps no other record of it, so their roll that also went back is left (`TestAKeeperFindsThePlanToWhichAnEarlierReleasesRollWentBack` is expected to fail).

**The reader after that** found no fault in that walk. Each step lowers the version's number, so no key can make it loop.
A gateway now also notes the version that a publishing run's brief names when it prepares a plan, and its leader copies that plan at its next look, every 5 s (`TestAKeeperCopiesThePlanThatABriefNames`, which failed first).
It costs one more small key in that write, one more read of the store at each look, and room for one more plan. The copy has its own place, so a run that is refused cannot displace the other.
The first run that names the plan still goes without it, since no run waits for the archive, and so do those that start before the copy is made. The expected failure stays for them.

**A second reader of that copy** ran it on a real cluster of two areas, with one replica in each group. 5489f1a committed four versions, of which the third rolled and went back to the first.
After the upgrade, with one version kept in each gateway's store, one gateway copied the first version's plan after the first run. At the other, that plan's file was made to hang.
Runs still committed, later versions were still archived, and the gateway had the copy once the file was back. Rolled back to 5489f1a, the cluster committed again. All the runs after the roll had the same flows.
No record was bent in that study, so it shows the copy and not its use. A brief that names a version which does not exist gets no plan, and displaces no copy (`TestABriefThatNamesNoRealVersionGetsNoOtherVersionsPlan`, which passed as it was written).

By the code, a copy that fails is tried again at every look and is not logged, as with the other copy. While its file hangs, each try delays the next move by 3 s and holds one of the 64 turns to read the archive.
A single file that hangs for about nine minutes would thus make the replica's other reads of the archive fail, until the hanging reads return or it restarts. That was not run, and neither was a restore.

**A later reader** ran a keeper on the real clock, with a pipe in place of that plan's file. After 508 s all 64 turns were held, and another version's file could not be read.
That breaks the promise that an archived version stays readable, though nothing is lost. `TestTriesToCopyAPlanThatHangsLeaveTheOtherFilesReadable` makes the tries at once, and failed.
One path may now hold only 16 of the turns, and the test passes. To allow just one would block a file for good if its first read never returned. The cost is that this now happens after 16 such reads and not 64, and four files that hung still used up all the turns, which is [H33](h33-several-archived-files-that-hang.md).

**A second reader of the turns** saw that test fail without the fix, and tried the new code with and without the race detector. No turn and no entry of a path was left over after 1,000 readers of one healthy file, who all succeeded,
nor after 300 reads of six paths had hung for over 3 s and then returned. A read that panics ends the process, as it did by the earlier code.
No read takes a second turn inside its first. When 100 were made to, they all failed at the timeout, and the turns came back.
There is one more cost: a slow file serves a quarter as many readers at once. Of 200 simultaneous reads of one path that took 0.4 s each, 88 timed out, where none did before.

## A run that goes back through an upgrade

An open run keeps a copy of the version that it goes back to, and an earlier release's copy lacks the record. If the archive could not be read, the new leader failed to take up that run, and by the code any other with it.
It now goes on as it does with a latest version that lacks the record. `TestARunThatGoesBackThroughAnUpgradeDoesNotWaitForTheArchive` failed first, from period 0 and from period 1. That costs nothing.

**A reader of that fix** saw its test fail without it, and then made the archive of a real cluster of 5489f1a hang during the upgrade. The leader waited 3 s for the latest version's record and 3 s for the copy's, but has 5 s to read the open runs.
So it never took one up: the run was undecided after its deadline, and `up` failed. That read now tries the archive only until it has failed once, and the same case committed 10 s after it was submitted.
`TestALeaderReadsRunsThatGoBackThroughAnUpgradeInTimeThoughTheArchiveHangs` failed first. The cost is that after one failure, such a run asks the ends for its record even if its own files could be read.
The next reader ran that upgrade with a run from period 1, which committed 9 s after it was submitted.

## Is a fix left to try?

Not for the wrong answers. With a lone end, or with the plan from before the roll out of reach, two different pasts leave the same data within reach, and no run can be right for both.
The only other answer is to refuse every such run, the honest ones too. An earlier attempt refused runs that needed the archive, and broke the promise that none waits for it.
The refusals lose nothing and publish nothing. One of them might be avoided, if the method converged faster on a ramp whose start only the ends know. That has not been attempted.

## Tests that no longer exist

- `TestAKeeperGivesRunsThePlanFromBeforeTheRollThoughItIsArchived` has given way to `TestRunsGetThePlanFromBeforeTheRollWithoutTheArchive`.
- `TestTriesToCopyAPlanThatHangsLeaveTheOtherFilesReadable` has given way to `TestManyTriesOfOneFileThatHangsLeaveTheOthersReadable`.
- `TestABriefThatNamesNoRealVersionGetsNoOtherVersionsPlan`, `TestAKeeperCompletesWhatAnEarlierReleaseLeftOnlyInTheArchive`, `TestAKeeperCopiesThePlanThatABriefNames`, `TestAKeeperFindsThePlanToWhichAnEarlierReleasesRollWentBack`, `TestAKeeperFollowsARunThatWentBackToThePlanFromBeforeTheRoll`, `TestALoneEndCannotMisstateWhereItsRampStarts`, `TestARunThatGoesBackThroughAnUpgradeDoesNotWaitForTheArchive`, `TestARunWithATiesOutageDoesNotNeedAnEarlierReleasesArchive`, `TestAnEarlierReleasesArchiveIsNeededOnlyOnce`, `TestAnOutageThatAnyFlowCanRampDownForDoesNotNeedTheArchive`, `TestEndsThatHaveYetToUpgradeKeepTheirRampFromTheirOwnRecords`, `TestOfAPlansInitialStateOnlyTheCarriedFlowsOnTheBriefsTiesCross`, `TestWithoutTheArchiveATiesRampStartsFromItsEndsOwnRecords`, `TestWithoutTheArchiveTheMethodKnowsWhereARampStarts` and `test_a_bent_record_is_corrected_though_the_plan_before_the_roll_is_gone` were removed in a75ad396, with [the migration](../migration.md).
