# The tests that have changed since 5489f1a

A test may be replaced only by one as strict, and somebody other than its author must check that. Two readers, who wrote none of these changes, each took every test, check, fixture and planted bug of 5489f1a that had lost
or changed a line by aebb2a37, and read those lines with their surroundings. The verdicts come from that reading. Tests that were only added were not judged. No test file was deleted, one has moved, and `.ci/run` is unchanged.
This lists the files: `git diff --numstat --diff-filter=MDR 5489f1a aebb2a37 -- tests '*test.go' internal/testonly`.

**No fault target's limit, timing, workload or seed has changed.** Five things had become looser without need, and have been restored: *stays up*, the simulator's and the daemon's notice of a panic, the daemon's restarts, and one test of the timetable ([T11](bugs/t11-survived-panics.md)).
Two excuses have been narrowed. What is still wider than at 5489f1a is marked **wider** or **eased**, with the reason.

## The fault harness

| File | What changed, and why | Verdict |
|---|---|---|
| `Makefile`, `load/load.go`, `testbed/cluster.go` | New targets, and new options that are off by default. | The old runs are the same. |
| `tests/run` | Go's limit for the whole package of fault tests is 30 minutes, not 10 ([T1](bugs/t1-time-of-the-fault-tests.md)). | **Eased,** but it only ends a test that hangs. Each promise keeps its own limit. |
| `check/events.go`, `check/runs.go` | A plain run that the first version overtakes may choose its past, and have its deadline brought forward, once. At 5489f1a it was refused and the refusal was excused, which was [B14](bugs/b14-horizon-moved.md). | **Wider** by that case, which the fix requires: with its first deadline the run would break *passed hours*. Now narrowed: the new deadline must not be seen before version 1 is decided. |
| | An outage is over only by a request that follows its recording. A what-if never starts over. | Stricter. |
| | A refusal for a restore is excused. | Only in a record with a restore, which no run of 5489f1a has. |
| `check/day.go` | `horizon_moved` is excused in fewer cases, and *admission* has a clause more. | Stricter. Each case that is excused now was excused then. |
| `check/validator.go` | A bound may be missing after a restore ([T10](bugs/t10-a-commands-lost-bound.md)). Proofs are audited. | The excuse needs a restore in the record, so the runs of 5489f1a are judged as before. A bound that a command printed is now audited even then. |
| `check/audit.py` | Results with a past get a central solve. Proofs and carried state are checked. | Stricter than at 5489f1a. It later became [looser than at a60cfe41](#the-audit-had-become-looser) in two ways. |
| The validator that it calls | It is the product's own, and follows [W1](bugs/w1-carried-state.md) and [W3](bugs/w3-early-trip.md). An end's first step has an allowance, a unit trips when its outage begins, and a start after a roll may be a hot one. | **Wider** by the allowance, and for a rest that an earlier build recorded as 0 periods old. The fixes change the rule for trips and starts in both directions. |
| `check/check.go`, `check/history.go` | Four more promises. What a restore may lose is taken out of the record. | A record without a restore is not touched. |
| `check/service.go` | Unchanged, but replicas now survive panics, which it saw only as exits. | Was weaker. Restored. A replica that starts again in place is no exit, as at 5489f1a, and now does so for a stuck leader too. |
| `PROMISES.md`, `README.md` | They describe these checks. | They excuse nothing more than the code does. |
| `load/reads.go` | The key of a run that is not found is not submitted again. | Only after a restore. |
| `main.go`, `nemesis/day.go`, `nemesis/stories.go`, `testbed/process.go` | New options, off by default, and new stories, told only by name. | The old runs are the same. |
| `planted/build` | It can compile without linking, and never asks a question. | As strict. `planted/catch` is unchanged. |
| `archive-drops-plans.patch` | It also misleads the new read-back, which would stop the bug. | The same bug: plans are archived under another name. |
| `deleted-scenario-runs.patch` | It also skips the new look at whether the scenario is back, so that open runs are still refused. | The same bug, and no easier to catch: a deleted scenario can be run. |
| `turned-away-starts.patch` | It also skips the second look for the key ([T9](bugs/t9-planted-bugs.md)). | The same bug: a run is stored, and said to be turned away. |
| `area-guesses`, `no-catch-up`, `outage-erases-others`, `plans-the-past`, `rewrites-passed-hours`, `starts-over`, `unchecked-comparison` | The code around each has moved. | Each makes the same change as before. |

## The simulator, and hostile parties

| File | What changed, and why | Verdict |
|---|---|---|
| `sim/world_test.go` | A liar and another solver can be given, and are off by default. A gateway's logged panic fails the test. | Was weaker, since the coordinator's did not. Restored. |
| `sim/timetable_test.go` | Two tests demanded B14's refusal. They now demand a commit that keeps the right number of periods. Archived files have owners. | One was weaker, since it no longer demanded that the run which races the slot commits too. Restored. The seeds and times are the same. |
| `sim/past_stories_test.go` | Likewise for a plain run, now also through a failover. | Stricter. |
| `sim/planted_bugs_test.go`, `sim/schedules_test.go` | The search for a planted bug goes on past seeds that break another promise. There are three more bugs. | As strict: the same promise must be broken, within the same seeds. Without the option every violation fails. |
| `sim/promises_test.go` | The key of a proposal has another name. | As strict. If it matched nothing, every commit would fail. |
| `sim/scheduler_test.go`, `sim/worker_test.go`, `sim/archive_stories_test.go`, `toy/worker.go` | Coroutines are reused. New arguments and names. | The same events and assertions. |
| `sim/revisions_stories_test.go` | Its model of the method looks at the time with each answer, and not only at a tick. | The same assertions. |
| `sim/acceptance_stories_test.go`, `sim/round_stories_test.go`, `sim/pool_stories_test.go` | An assertion or two cases more. | Stricter. |
| `hostile/recollections_test.go` | An honest area's memory has the seal and lacks the secret, as a real one now does. Three more lies. | Stricter. The same area is unaware, and the assertions are unchanged. |
| `hostile/reports_test.go` | An area that says that it is ahead may have the second run refused in its own name ([T3](bugs/t3-unsteady-tests.md)). | **Wider** by one report, for which the test was wrong: 5489f1a documents that refusal. The old seeds are judged as before. |

## Other tests in Go

| File | What changed, and why | Verdict |
|---|---|---|
| `daemon/cluster_test.go` | Any replica that was stuck was started again. Logs were thrown away. | Was weaker. Restored. |
| `daemon/upgrade_test.go` | It gives an administrator's word for the old stores, whose authorities' keys were not kept ([L4](bugs/l4-group-identity.md)). | The same assertions. It cannot show that such a store opens without that word. |
| `method/integeronly_test.go` | Plans that never settle are tried at a second pace too. | Stricter. |
| `method/trial_test.go` | The model of an area has new settings, whose defaults change nothing, and reports prices when it confirms from its base. | No assertion has changed. |
| `method/heuristics_test.go`, `method/certificate_test.go`, `method/rolling_test.go`, `coupling/ramps_test.go` | A function was extracted or renamed, or has a new argument. | The same assertions and seeds. |
| `coupling/horizon_test.go` | A tie that trips from 500 MW goes to its nearer limit, 100, and no longer anywhere (W1). | As exact. The old value was the bug. |
| `coordinator/outages_test.go`, `publish/recollections_test.go`, `disk/protocol_test.go`, `replica/upkeep_test.go`, `latercard_test.go`, `rpc/codec_test.go` | New arguments, a shared fixture, or another package. | The same assertions. |
| `archive_test.go` | The store keeps one key more. A file's serial number is compared too. | As exact. |
| `logins_test.go`, `connlimit_test.go` | A counter and a flag are atomic. A new argument is empty. | The same limits and assertions. |
| `identitytest.go`, `replicatest.go` | Each test process has a loopback address of its own. | No assertion depends on it. |
| `damage_linux_test.go`, `process_linux_test.go` | The replica flips the bit itself, between commits ([T2](bugs/t2-flip-lost-to-a-commit.md)). It has the daemon's kind of socket. | Stricter: a flip can no longer be lost. Only the call that flips may take over 2 s. |
| `replica/group_test.go` | The hand-over waits until the leader has heard from its followers (T3). | The same assertion, once its precondition holds. |
| `rejoin/world_test.go`, `rejoin/orderly_test.go` | Marks and crashes are off by default. The model records its vote, as a replica now does ([B25](bugs/b25-stop-in-an-election.md)). | The same steps and checks for the old seeds. |

## Tests in Python

| File | What changed, and why | Verdict |
|---|---|---|
| `worker/test_worker.py` | Its worker never rations a solver, and that solver becomes idle only once it has loaded ([B53](bugs/b53-ration-before-the-first-slice.md)). | The same assertions, but an **eased** set-up. They are about the idle solver, which a busy machine would now replace or starve. A new test checks that the unpatched one becomes idle. |
| `cluster/test_acceptance.py` | One what-if takes its first agreement (T3). | A **shorter** run, with the same exact comparison. That does not hold if the clock ends a search. |
| `deploy/test_runbook.py` | It waits for a first version, which it had expected of earlier tests. | As strict: an error still fails it. |
| `model/test_rolling.py` | A unit runs until its outage begins. The old row was W3. | As exact. |
| `client/test_outages.py`, `cluster/test_daily_operation.py` | `--over` cancels a booked outage only if it is named. The old row and line were [L6](bugs/l6-over-twice.md). The dates are in 2090. | Stricter. |
| `page/test_browser.py` | An area sees only its own ties' flows. The old test demanded [S10](bugs/s10-other-areas-ties.md). | Stricter. |
| `adapter/test_own_file.py` | `os:abort` is no longer even loaded ([S1](bugs/s1-code-from-a-study.md)). The two old messages are demanded of other names. | Stricter. |
| `adapter/test_model_file.py`, `adapter/test_example.py`, `test_generate.py`, `page/test_actions.py`, `cluster/test_outages.py` | A more exact message, or more cases and assertions. | Stricter. |
| `cluster/test_runs.py` | A run no longer deletes a scenario, so the test loads first ([W7](bugs/w7-status-2.md)). The trace has a cluster of its own, with the same seed. | The old assertions, and more. |
| `tasks/test_responder.py` | Its area consents to offers, as it now must. | The same assertions. |
| `page/test_reads.py` | The wrong login can no longer be the right one. | As strict. |
| `privacy/recording.py`, `privacy/wiretap.py` | Five more runs are recorded. One order is rewritten, during the last of them only. | Stricter. The old runs are all still made, and searched. |
| `test_carried_flows.py` | Its dates are in 2090. | The same assertions. |
| `test_lane.py`, `test_lifecycle.py`, `test_storage.py`, `test_party.py`, `test_area_page.py`, `test_monitoring.py`, `hostile/doc.go` | Imports and comments. | The old tests are unchanged. |

## Changed after aebb2a37: the tests of prices

A reader who wrote none of these changes ran each test with its fix taken out.

| Test | What changed, and why | Verdict |
|---|---|---|
| `TestTheTraceHasOneLineForEachRound` | Its rounds of 3 s are now spent on sharpening too ([W41](bugs/w41-prices-near-a-step.md#dear-rounds)), so prices follow the bound. | As exact. Its study and its other assertions are the same, and it fails without those rounds. |
| W41's expected failure | Its calls take 6 s, not 2 s. | As strict. The old case is now an ordinary test, with the same study, pace and limit, and fails without the fix. |
| W35's expected failure | It has a new study. The old study is in an ordinary test. Both accept an unknown price, where the true one was demanded ([W35](bugs/w35-price-of-a-scarce-hour.md#quick-areas-and-full-ties)). | Was **weaker.** Restored. An unknown price is no wrong answer, since every figure that is not known may say so, and these tests rightly show that. But the price has still not been found, so the old study, pace and limit are an expected failure again, in `test_scarce_prices.py`. |
| `test_a_price_that_a_slow_area_has_shown_to_be_too_low_is_not_published` | The ordinary hours must have prices. | Stricter. |
| `test_a_scarce_hour_that_a_quick_area_supplies_is_published_at_its_cost` | It is no longer expected to fail, and a new study has the mark ([W35](bugs/w35-price-of-a-scarce-hour.md#the-relaxed-call-and-steady-costs)). `scarce_among_three` takes a peak price, which is 300 as before unless it is given. | As strict. Its study, pace and assertion are unchanged, and it fails without the fix, with 214 for 300. It passes because the price is unknown, which it already allowed. |

## Changed after aebb2a37: the others

A reader who wrote none of these changes, except the last, read each changed line with its surroundings. No limit, timing, workload or seed has changed.

| File | What changed, and why | Verdict |
|---|---|---|
| `daemon/cluster_test.go`, `daemon/stuck_test.go` | A logged panic fails a test. No restart is allowed unless the test says so ([T11](bugs/t11-survived-panics.md)). | Stricter. The two tests that allow restarts allow one and two, as before. |
| `sim/world_test.go`, `sim/round_stories_test.go` | The coordinator's log is watched too, for any panic but the planted one. | Stricter. |
| `faults/main.go`, `faults_test.go` | Both read the record by one function, which adds the logged panics. | Stricter. |
| `check/events.go` | A run must have had its past by the first reply that shows the earlier deadline, and not only by its outcome. | Stricter. |
| `check/restores.go`, `check/validator.go` | A bound that a command printed is audited, though a restore lost it later. | Stricter. Every run that is excused now was excused before. |
| `PROMISES.md`, `PROMISE-LIST.md` | Three promises say more, and tests have their present names. | No promise is weaker. |
| `connlimit_test.go` | It reaches the socket through an interface ([T15](bugs/t15-port-held-by-a-child.md)). | The same assertion. |
| `replica/group_test.go`, `replicatest.go` | A replica must start at the first try. | Stricter. |
| `worker/test_twelfth.py` | The model's solver may take a part of the processor. | With the defaults, each tick is counted as before. |
| `client/test_outages.py`, `model/test_starting_state.py`, `model/test_no_capacity.py` | Imports. | The old tests are unchanged. |
| `cluster/test_loading.py`: a scenario that changes in an upgrade | The expected failure wanted `load` to succeed and keep the patch. Its successor wants it to fail and keep the patch ([L8](bugs/l8-operators-patch.md#patches-in-an-upgrade)). | As strict about the patch. It no longer demands success, which would mean guessing whose patch it is. |
| `cluster/test_loading.py`: an operator's `load` | The expected failure is an ordinary test. It has the gateway's reply say that the patch has no mark, since this gateway marks all that it stores. | As strict, by a second reader. The old setup cannot make an unmarked patch any more. The test in Go shows that an earlier build's patch is listed so, and a real store of 5489f1a gave the same outcome. The exit status is not tested there, and was 4. |
| `gateway/patches_test.go`: a patch that is revised during a roll-back | The expected failure is an ordinary test, with the same steps. | It asserts what it used to wait for, and that a new load marks the patch again. A second reader agrees. |
| `archive/hang_linux_test.go`: tries to copy a plan that hangs | The expected failure is an ordinary test, with the same steps ([W1](bugs/w1-carried-state.md)). | As strict, by a second reader. It fails on the very error that it used to expect, and was seen to do so without the fix. |
| `negotiation/test_awkward_studies.py` | One test is added ([H32](bugs/h32-engines-without-ties.md)). | The old tests are unchanged. The new one demands a refusal at the deadline, and not just that nothing crashes. |
| `negotiation/test_awkward_studies.py`: one area is far cheaper | The expected failure is an ordinary test, and its calls take 0.25 s instead of 2 s ([H19](bugs/h19-random-studies-that-are-refused.md#a-stalled-run-takes-a-larger-scale)). | **Eased** in its number of rounds, to the pace at which the bug was found. It passes at 2 s too, but by so little that rounding could decide. It was added after 5489f1a. A second reader agrees that it is eased, from 450 rounds to 3,600, and would restore the calls of 2 s: that test has no clock in it, took 389 rounds each time, and passed with 16 changes the size of rounding, if with as few as 6 rounds to spare. **The calls of 2 s have since been restored,** so it is as strict as the expected failure was. |
| `page/test_reads.py`: a run's convergence | The highest round and the confirming line come from the whole trace, with which the history is compared ([T17](bugs/t17-last-line-of-a-history.md)). | As strict, by a second reader. It drops only the false demand that the last line has the highest round. |
| `deploy/test_runbook.py`: a replica of the coordinator is replaced | It waits for each area's `last_heard`, since a dispatcher is no longer told its `replica` ([S23](bugs/s23-other-areas-leaders.md)). | As strict, by a second reader. One statement of the leader sets both fields, and a relay is still forbidden. |
| `model/test_aligned_to_day.py`, `cluster/test_runs.py` | Each has more assertions ([W63](bugs/w63-aligned-plan-after-a-roll-back.md), [B73](bugs/b73-status-2-without-a-message.md)). | Stricter, by a second reader. No old line has changed. |
| `deploy/test_party.py`, `cluster/test_leaving.py`, `model/test_trips.py`, and `test_egret.py`, `test_past.py` and `test_program.py` in `adapter/` | Imports, and new tests for W54, W58, W61, B70 to B72 and B74. | The old tests are unchanged. A second reader found nothing in the new ones that depends on chance or on a tight time limit. |
| `archive/hang_linux_test.go`, `archive/keeper_test.go`, `replica/install_test.go`, `publish/doubt_test.go`, `publish/seal_test.go`, `gatewayserver/uplink_test.go` | Each call of `Prepare` passes the sequence 1 ([W56](bugs/w56-plan-of-a-withdrawn-proposal.md)). | As strict, by a second reader. With equal sequences the first plan under a key stays, as before, and no assertion has changed. |
| `page/test_reads.py`: a run keeps its convergence | The highest round and the confirming line are taken from the whole trace ([T17](bugs/t17-last-line-of-a-history.md)). | As strict, by a second reader. It drops only the claim that the last line has the highest round, which was never promised, and it now ties the history to the trace. Thinning never leaves fewer than 200 lines, so that assertion is no race. |
| `api/test_parties.py`: an operator sees the health | It expects the neighbour's name, not its replica's ([S23](bugs/s23-other-areas-leaders.md)). | As strict, by a second reader. The comparison is still exact, and the old name broke a promise. |
| `outage-erases-others.patch` | It follows the line that [W57](bugs/w57-tie-outage-after-a-roll-back.md) changed. | The same bug, by a second reader. |
| `negotiation/test_awkward_studies.py`: one area is far cheaper, read again | The change is described above. | A second reader agrees that it is **eased:** it has eight times as many rounds. Its limit of cost is the same. At the old pace of 2 s it passed in the reader's one try, but no test holds it to that pace. |
| `api/test_parties.py` and `outage-erases-others.patch`, read again | The changes are described above. | A third reader agrees with both verdicts. The test passes, and still compares every name exactly. The patch applies, and adds the same condition as before. Its planted run was not repeated. |
| `negotiation/test_awkward_studies.py`: one area is far cheaper, restored | Its calls take 2 s again. | As strict as the expected failure, by a third reader. Its body and its study are those of that test, and it passed in the reader's one try. |
| `archive/owner_test.go`: a backup fails if an archived plan has been deleted | The expected failure, which was added after 4c4ef3d7, is removed. It demanded that any backup fail for a missing plan ([L31](bugs/l31-deleted-plan-in-a-backup.md)). | **Weaker,** by a second reader. Its successors protect only an earlier backup of the same name, and no test demands that a backup to a new name notice the loss. The old test was not wrong: a record in the store could have met it. It was removed too early, since two cases still lost a plan. `cluster/test_backups.py` now has one of them as an expected failure. |
| `hostile/testdata/border_fields.txt` | It allows `Inquiry.with_ties` and `Version.ties` ([L30](bugs/l30-ties-of-a-lost-plan.md)). | **Wider** by those fields, which the fix requires, by a second reader. No line is removed. What they disclose was not audited again. |
| `negotiation/test_awkward_studies.py`: a scarce hour that a slow area oversupplies | Its study has moved into a function, which a new test shares. | As strict, by a second reader. The figures, the pace and the assertion are the same. |
| `coordinator/firststep_test.go`, `model/test_trips.py`, `publish/recollections_test.go`: tests that were added after 4c4ef3d7 | A step that is made again must be warned of, and each has a case more. | Stricter, by a second reader. |
| `cluster/test_backups.py`: a plan that the archive has lost | It takes one backup more at its start, and has a second case, which is expected to fail. | As strict, by a second reader. The first case keeps all its steps and assertions. |
| The other test files that differ from 4c4ef3d7 at d02f3475 | Imports and new tests. | A second reader listed every line that was removed or changed since 4c4ef3d7. Each is judged above. |
| `cluster/test_backups.py`: a plan that the archive has lost, read again | The change is described above. | As strict, by a third reader. Both cases ended as they should in one try, and nothing new in them depends on timing. The expected failure takes any failed assertion, so a wait that ran out would satisfy it too. The first case has the same wait, and would fail. |
| `adapter/test_timed_own_file.py`: an operator's engine | Its class now rejects a gap, for a new expected failure ([B76](bugs/b76-periods-of-an-own-file.md)). | As strict, by a second reader. The old test's file has no gap, and its assertion is the same. Neither test depends on chance. |
| `publish/recollections_test.go`, `coordinator/marks_test.go` and `adapter/test_lost_levels.py`, at d02f3475 and 62a64af9 | Imports, and one new test each. | The old tests are unchanged, and a second reader found nothing in the new ones that depends on chance. The test of the trust file checks only a helper function, so it would pass even if a recovery did not call it. |

The tests of [H35's fix](bugs/h35-restore-after-areas-left.md#the-fix-is-undone) were removed when that fix was undone, and its first test became an expected failure.

## Four changes that had no second reader, and those since d001542b

This reader wrote none of them, except as the last row says.

| Change | Verdict |
|---|---|
| c77f777c: a lone coordinator publishes without an area only once its disk is confirmed | As strict. It only adds tests, and the simulator's new switch is off in all the old ones. The rule also covers a run that had frozen an area before the restart. |
| 9d0f53d1: the store's checker collects garbage before its verdict | As strict, but neither side of that guard had a test. One now fails without the change, and another shows that a branch which leads to itself is still caught. |
| d001542b: `cluster/test_backups.py` stops a replica before it removes its note | As strict. The next step stopped it anyway, and no assertion has changed. |
| The case "a run has gone back to it", which cf9abd30 removed, and not ea5962f1 | **Weaker, and restored.** No reason was given, and it passes. The test beside it has the earlier version in the backup, so it did not cover this. |
| `tests/faults/machines.go`, up to 88464eb3 | As strict. It adds runs and revocations for studies with standing votes. No privacy test and no check of the harness has changed. |
| W69's expected failure | It now fails where it skipped. This reader made that change, which has had no second reader. |

## The last changes without a second reader

This reader wrote none of them. Only `planted/catch` had changed since 2311b5bf, so each was read against a60cfe41.

| Change | Verdict |
|---|---|
| `sim/unstored_stories_test.go` is deleted, since a what-if's results are all stored again | Stricter. `whatif_failover_test.go` has its three stories with the same seed and faults, and demands exact counts and no lost state. Only the count of two writes is gone, with the design that it tested. |
| `check/runs.go` | Stricter. A what-if may no longer start over for each gateway that fails. |
| `chains/events.py` | Stricter about votes, since the judge now asks whether a tail exists. **Weaker** in one point, which is **restored**: it no longer reads `covers_next_roll` from `status`, and no other test did. `test_cut_off.py` and `test_absence.py` now check both values. A chain also ends early after some refusals, which are judged first. |
| `differential/__main__.py` | Stricter. The old trial runs by default beside three more, and its five faults still fail it. Four more do, and so do too many unfinished or dear runs. |
| `planted/catch` | Stricter in its evidence, and [more patient](checks-that-see.md#a-second-reading). `serializable-read` must be caught by Porcupine's own complaint, and was in one try. |
| The chains' `_judge_frozen` with `reopens` | Right to drop the comparison: the manual gives such a version a plan of its own, and bounds its cost nowhere. The flows, the past and the limits are still checked. But 1% of the whole cost let a neighbour's shedding hide any waste. **Tightened** to 1% of the area's own cost. |
| The chains' `_can_meet_tail` | Right for a vote without a tail, which is the open part of [H203](bugs/h203-maintenance-from-midnight.md). **Weaker** than the manual for a revocation: it also excused the part that is fixed. **Tightened:** the rival may plan the last twelve hours again, unless the area has a store. In H203's own case it now finds the plan, and did not before. |
| The fault check *admission* | Unchanged, and it agrees with the manual. All the harness's what-ifs come from one dispatcher, who holds the whole limit when it is reached, and so gets none of the 16 spare places. `TestAFullQueueHasALittleRoomForOtherDispatchers` checks those. |
| Expected failures without `raises` | Those of W217, W447, H208, H495, H528, H533, KW6 and KH11 now name their error, and each was seen to fail by its own bug. W217's no longer takes a command that fails. |

The two tightened judges were read as the next section says. With them `tests/chains` passed, and so did eleven of twelve unseen chains with standing votes, from 84002 to 84023. Those had only one revocation.
Chain 84003 **failed** elsewhere. A store's capacity had been cut from 900 to 400 MWh, and its gateway was then restored without its plans. `load` rejected its true level of 502 MWh, as over 5% above that capacity.
The chain is right: that is H566 in [the known issues](../README.md#known-issues).

## Checks that were corrected after a failed run

A reader who wrote none of them judged each from the manual, and ran their unit tests.

| Change | Verdict |
|---|---|
| The fault check *absent*, for [B543](bugs/b543-an-absent-plan-differs-between-versions.md) | The old check demanded a false `followed`. The new one is **looser:** two missed versions may differ if the gateway was still planning when the period began. Its first form believed a word of any age, and skipped prices. 1036095c narrowed that. |
| The chains' judge of refusals, for [H544](bugs/h544-refused-for-other-ties.md) | Right, since a frozen flow on a removed tie cannot be kept. It is stricter about commits. |
| The chains' `reopens` and `_can_meet_tail` | Stricter, but for a tolerance of 10 in money that the first has gained. |
| The fault check's audit is given the rehearsal's day | As strict. It had taken the day for 24 hours, and so judged units by the wrong state after a gap. `tieline check` still does that to a rehearsal with a shortened day, which no result records. |
| The fault checks of a run for a deleted scenario (B562) | The old checks contradicted *deleted*. Slightly **looser:** a wrongly rejected retry passes if its first attempt got no reply and its run was refused. |
| `TestEarlierBackupsDoNotFillTheStoresDisk` | As strict about the refusal. It no longer expects two backups onto a full disk, which was [B551](bugs/b551-dated-backups-fill-the-disk.md). |
| The tests of S518, W531, H521, H533, H540 and H541 | They lost their marks, and kept their assertions. The worker's rig no longer ignores SIGINT, so no test reaches the solver's own reset of it. |

## The audit had become looser

A second reader compared five more files with a60cfe41.

| File | Verdict |
|---|---|
| `check/audit.py`: *carried* | **Looser,** with no basis in the manual. Once any plan of a horizon had `followed`, even an empty one, only that area's ties were compared. **Restored** as far as the manual allows: see below. |
| `check/audit.py`: timed results without a bound | **Looser.** Since 28d0cb29 they skipped *steady*, and were not priced for the comparison between results. **Restored** on unchanged data. |
| `chains/chain.py` | **Mixed.** It allows a plan for reopened periods to cost 1% more than the best, which the manual does not state. Its frozen rival has no slack on the flows. |
| `differential/shadow_prices.py` | Stricter overall. |
| `PROMISE-LIST.md` | Stricter overall. P82 is **looser** by the 16 places that other dispatchers share. |
| `hostile/answers_test.go` | Unchanged in strictness. |

*Carried* compares units and stores again. One excuse is left, which the manual requires: an area that was cut off may have followed a plan of its own in the periods that a roll drops, and only its `initial` shows that.
So a plan with `followed` may state another start, unless the area voted in person for a version of the old horizon that was submitted after those periods. A later plan without `followed` must keep that start, or the committed one.
**This stays looser than at a60cfe41:** the stated start of units and stores is compared with nothing. That is so after an absence from the old horizon's last version, and whenever that version was submitted before the new horizon began.
It cannot be compared with `followed`, which has only the new horizon's kept periods. Nor is an empty `followed` a mistake: it marks a plan that differs only in its `initial`, as [a real one did](bugs/b626-rival-of-a-cut-off-area.md).
The record has no plan that was in force during an absence, so only the chains judge such a start. *Past* still rejects `followed` from an area that gives no standing vote, or was never out of reach.

*Steady* is about unchanged data, so a timed result is excused after a roll, on other files, if an outage of a tie has come or gone, or with a store in a period that has passed. **Those four stay looser than at a60cfe41,** which compared them too, without a promise behind it.
The comparison between results is as it was. It has nothing to judge in a day, where each result with a bound has a central solve of its own.

Five new cases in `test_audit.py` plant these mistakes, and each fails with the looser audit. A second reader found the first of these limits, and that an outage which both versions had still excused *steady*. That is tightened.

*Admission* now counts a what-if without an outcome as open ([B609](bugs/b609-admission-after-a-stop.md)). That changes only records which already break *one outcome*. A second reader found it right.
The rival of *bounded* now starts from the past that a cut-off area says it followed ([B626](bugs/b626-rival-of-a-cut-off-area.md)). That reader found it as strict about false bounds, though it trusts the plan's stated past.

## Checks that changed with the bugs from 607

Readers who wrote none of them judged each.

| Check | Verdict |
|---|---|
| `test_clients_reach_a_replica_whose_key_a_copys_card_does_not_revoke` | Stricter, with real TLS calls. It no longer expects a later card to lower the generation. |
| `median_test.go`, replaced by `keeper_test.go` | Stricter. The expectation that it drops was W616. |
| `test_day_at_a_gateway.py`, `test_egret.py`, `test_model_new_days.py`, `test_pypsa_lakes.py`, the test of a lone replica's lost version | Stricter. |
| `border_fields.txt` | Rightly allows one more string, the name of a public tie on its way to an area. |
| `archive_test.go` | Stricter, but right only by the manual as [B613](bugs/b613-archived-runs-are-not-listed.md) rewords it. |
| The tests that lost their marks, or follow a new signature | As strict. |

The tests of W631's fix went with it when that was undone.

## The loosenings between a60cfe41 and 01ec76e4, judged again

This reader wrote none of them. The two new tests in Go and the new *carried* are its own, and have had no second reader.

| Check | Verdict |
|---|---|
| *carried* | **Replaced** by [one that keeps each area's record from the calls](carried-from-the-calls.md). |
| *steady* | The excuse for a store in a passed period went with the planning of such periods. **Tightened:** a timed result with a bound is now judged too. The other three stand: after a roll, new files or a tie's outage the problem is another, and the manual promises only a gap. A measurement that comes due is a cause too. Since files change every few seconds, a day seldom has a case. |
| *absent* | **Undone** with the guessing. A missed version has its vote's very plan, or one that was adopted, which *carried* compares in every period. |
| *survives* | The old check was **wrong:** `docs/absence.md` refuses a run that no vote covers, or whose frozen flows cannot be met. The periods are worked out from the record. **Still believed:** that a vote has no tail, and a "no agreement" without an area while any tie may be out. A client cannot know the tail's flows, so only the chains refute those. |
| The files' revisions | **Undone.** `mayKeepOldFiles` and the simulator's `hadNoPlanFor` are gone, and no version may have older files than the one before. |
| *honest errors* | The old check was **wrong,** since *deleted* demands that rejection. The excuse is narrower than was reported: the error must call that scenario unknown, its deletion must have been asked for, and the key must have no run. |
| *admission* | **Never loosened.** The 16 places are in the manual and in P82, but the check allows none of them, since one dispatcher makes all its what-ifs. |
| The chains' 1% | The old check was **wrong** to demand the plan in force of a version that had another. Missed versions no longer use the allowance. It is **left** for a held area's unread plan and for a final level that gives way, where the manual states no bound, and so cannot be tightened from it. |
| Five tests of engines and relief | **Restored** for the three of engines: `first_agreement_test.go` has their limits on calls with the default time for improving, up to the first agreement. Later calls are the search that `docs/method.md` promises. The twins' test has default settings in its later runs, but **not** in its first. The relief's limit still holds **only without improving.** |
| `test_short_deadline.py` | **Right.** As a cluster it timed the machine, and on one core passed once and failed once before the fix. The rehearsal has fixed times, and failed before the fix. |
| The testbed's relay | The old one was **wrong.** TCP opens no connection across a cut. Nor could one that its caller had left ever carry a request, since TLS needs a reply first. Requests on open connections still arrive late. |

## Changed with the record, the gate closure and the meshed borders

The same reader took the lines that `tests/faults`, `tests/chains`, `tests/differential`, `tests/privacy` and `internal/testonly` had lost or changed since 01ec76e4.
Of `followed_stories_test.go`, `in_force_stories_test.go` and the simulator's two deleted files it read only the tests' names.

| Change | Verdict |
|---|---|
| *carried* let a unit start at any lower output if its plan noted an outage | **Looser,** since it believed the plan. Gone with that check. The record that led to it is right: the unit had been out in a lapse. |
| *passed hours* goes by the decision | Stricter about the past. **Wider** about keeping too much: any run that took over a period may keep one and a half times as much more. The manual allows that only after it was late twice, which a client cannot count. |
| `planted/catch` | It still sought the old words of that complaint, and would have missed `rewrites-passed-hours`. That patch and `plans-the-past` no longer applied. **Mended.** The second now also exempts slots from the gate closure, which would hide it. |
| *deadline*, *one outcome*, *survives*, *rolling* | Stricter. No deadline moves, and no slot plans a passed period. |
| *resumes* excuses a late plain run; `rolledPast` accepts a refusal once the last period has begun | Right by the gate closure. The counts are still checked. |
| *consistent*, and the simulator's audits, pass over unscheduled periods | As strict. Both work those periods out for themselves. |
| *revisions* and *outages* hold an absent area only to the time of its vote | Right, since a plan now counts only if it is adopted. |
| `TestARestoreEndsEveryStandingVote` has one voter | **Weaker. Restored** as `TestARestoreEndsTheStandingVotesOfAllAreas`. |
| Restore tests expect void numbers or a person's word; the leaving witness has one vote | Right. With two votes one area's word no longer rules a number out, which `TestOneAreaWithoutAStandingVoteRulesNoNumberOut` demands. |
| The simulator's stories of guessed plans and of deadlines that came forward; its racing slot | Right. They tested rules that are gone, and the stories of adoption and gate closure take their place. |
| The chains accept a schedule that exists only within the ties' tolerance | Right, since the ends may differ by 0.5 MW. Its limits are still judged, but its bound is not. |
| The chains' `_can_meet_tail`, and a frozen area's measurements | **Wider.** They excuse a missing tail beside a measurement that lies ahead or a must-run unit's outage, and let a frozen plan ignore a measurement that has come due. The manual states none of these. |
| The chains accept 0 to 98 numbers more after a restore | New, and loose. The simulator has the exact numbers. |
| `differential/verdict.py` | Stricter for quick areas and twins: 0.5% for 5%, none for one in a hundred, and any excess of shedding. **Looser** beside a black box at 40 s a call, where one study in 500 may shed needlessly and none could. That is the stated target for that case, so it stays. |
| `privacy/markers.py` searches the distinct layers as one text | As strict. The depth and all eight offsets are the same, and the separator is no number. |
| Any area may give a change of residual for an alternative | **Wider,** as `docs/guarantees.md` now is. The test still demands consent for that field in every other answer. |
| The other privacy tests | Stricter, by a consent and a run more. |
| The simulator lets an adoption begin up to 500 ms in the past | A new check, eased by the age of a gateway's time. The record still follows the period that the operator was told. The manual does not state it. |
| The chains judge a held area's unread plan by limits and cost only | As before for a plan that nobody could read, but now for any that was not adopted. *Carried* judges its past and its start. |
| Prices beside a reactance are judged centrally to 5%, not locally to 1% | The old check was **wrong:** it passed a price of 10 for 35. |

## Changed in the areas' own tests, the stand-in and *carried*

A further reader, who wrote none of this, took the lines that `tests/adapter`, `tests/area`, `tests/client` and the tests of `internal/protocol` had lost or changed since 01ec76e4.
"Tried" means that it ran the deleted case once, with the statements that a file now needs.

| Change | Verdict |
|---|---|
| `test_what_a_full_lake_spills_is_not_in_such_a_level` | **Deleted to fit the code.** Tried: a full lake of 1,500 MWh that may spill has a last level that is the number 700. 01ec76e4 opens the next day at 1,500. Now the report and the next day have 700, as if 800 MWh had been spilled needlessly. No test or upgrade step has this. |
| Ramps from negative numbers in four spellings, also with a look ahead; a minimum time of three days; a lake with no first balance | **Lost their own tests.** Tried: the ramps hold, and the others are still refused. `reaches back` keeps one test, of a river. |
| A river above a pond; `coal["a+", t]` beside `coal["a", t]` with a look ahead; a store's reserve just before a measurement | **Lost their own tests.** Not tried. Simpler cases remain. |
| The other guesses of openings, shedding, totals and an engine's ending | Right. Each is now stated, and a missing or contradicted statement has a test. |
| Stores in passed periods, and `unplanned_test.go` | Right. No run plans those periods, and `test_lapses.py` has exact levels. It has no river in a lapse. |
| Stored plans without accounts | **Weaker promise.** Three tests had a run go on by itself from a measured store's old plan. It is now refused until the level is stated. |
| An old plan without marks, whose store returns | **Weaker.** It is noticed only with `stores`. |
| `test_a_revised_store_does_not_change_what_a_stored_plan_has_counted` | **Weaker.** Its cyclic half has gone. Not tried. |
| Measurements, outages and the rolls' expected statuses | Right by the new rules. The outages' dates are now tested in the gateway. Withdrawal only by `null` has its upgrade step. |
| The poor outlet's cost; the basin's flood | The cost follows the new price, and is still exact. The flood was **eased** as its mark came off, with a reason. |
| Restores in `publish` | As strict, but for the leaving witness, which is judged above. |
| The reader of an area without a worker | Right. It no longer waits for a worker's plan. |
| The `--bids-only` stand-in solves exactly after a tiny dive ends on a deterrent bid | No assertion changed, but **the tests became easier.** The method had lost the optimum when an engine missed such a bid, and a real engine still can. The tiny studies no longer show that, and no test names the new branch. |
| *carried* | **Stricter** on the whole: it judges kept periods, minimum times and absent areas, and each story has a wrong twin. Two gaps: `carried_test.go` has no tie, so the complaint about a starting flow **lost its only test;** and a measurement stops binding after four later ones, which copies the gateway's limit, the cause of W960. |

Not read: the added test files, apart from `test_lapses.py` and most of `test_model_statements.py`; changes that only add lines; and the planted bugs. No fault run was made.

## Changed since 0953fde8

A reader who wrote none of these took every test and check that had lost or changed a line since 0953fde8, with the validator and `check --prices`.

| Change | Verdict |
|---|---|
| An engine's bound in `test_shedding_first.py` may be 5% of the cost, for 1% | **Loosened to fit the code.** Tried: the bound is now 4.0%, and the cost is still right. The old limit is back as an expected failure, B1634. |
| W920's test has seed 7701 for 7161 | Right. Tried: 7161 now passes. |
| *Revisions*, the simulator's audit of files and one story let an absent area's missed version rest on older files | **Wider,** as the guarantee now is, and only where a version of the same absence opens earlier periods. The old rule published a plan for periods that nobody had confirmed it for. Each version is now compared with all of that absence. |
| The chains price a missed level at 90% of shedding | Right. That is the manual's price wherever shedding is as cheap as there. The old judge let the level have any price. |
| `check --prices` freezes market flows, leaves a frozen tie open, and gives frozen angles the least slack | Right, since the run had those fixed too. Tried: beside held and absent areas it rejected every price that was raised by 15%. |
| The validator adds up costs by period | The same terms. |
| The steps' tests fall back on the safe step, and no longer on the first | Stricter. The old ones asked for an agreement that could shed load. The limit of time is the same. |
| A descent's last answers no longer have to keep the ramps | **Weaker,** as that mode has gone: priced ramps need only halve the error. Confirming and the validator still hold a plan to its ramps. |
| The margin on a line is read from the setting | The test no longer pins 1 MW or 0.2 MW, but still shows that the margin is kept. |
| Scouts count as attempts, and bounds as a slow area's calls; firming has the cases of settling | As strict. |
| An appraisal may have `steps` and `has_levels`; one more header | **Wider,** by facts that every answer already had, and by a fixed word. |
| S1350's tests read only the first ten inquiries | New, and **narrower than the promise:** later inquiries do show sizes, as `docs/guarantees.md` says. |
| `test_reach.py` and `test_unstated.py` call the judges, and no longer `Outlook` | The same cases. `test_readiness.py` has the way from there to the user. |
| *Past* passes over `x-unfit_openings` | Right. It has no dispatch. |
| The deleted tests of KS2, KH20, B1083 to B1085 and unencrypted backups | Each has a passing successor. That of B1085 does not cover all its small faults. |
| The marks of S548, S1080, B701, B1042, H1301, W1200, W1201 and W1511; files behind every version; version numbers; restores with keys | As strict or stricter. |

Two faults of the differential check turned up. Its draws with contingencies lacked `share_equivalent`, which is mended. And it gives a second checker intraday results in which
a final level has rightly given way, as in seed 170031, which such a checker rejects. That checker now gets the levels that were reached,
and two central solves judge the miss: it is a fault if coming nearer would save 0.1% of the cost at the least documented price. A planted miss of 1 MWh is caught.

## *Passed hours*, *survives* and older files, judged once more

This reader had written none of these checks, and judged them from the manual. The new forms are its own, and each has a doctored record on either side of its limit.

| Check | Verdict |
|---|---|
| *passed hours* | The check of a60cfe41 was **wrong:** it went by the submission, and the manual has a late run keep more. Its successor was **too wide, and is tightened.** A client can count the gates, since they are the periods' beginnings between the submission and the decision. Only a run that was open at two may allow itself more, and only 1.5 times the time between them. |
| *survives*, for a period outside the vote | The old check was **wrong.** It demanded a commit wherever a vote was neither revoked nor used up, and so a plan for periods that nobody had confirmed, against the second promise. |
| *survives*, for a tie's outage | The old check was **wrong,** since a frozen flow cannot cross a tie that is out. **Tightened:** the outage must touch an open period in which that tie is loaded. Any outage of a tie that was ever loaded had done. |
| *survives* and *proofs*, for "no agreement" beside a frozen area | It was believed, at a60cfe41 too. **Now judged** by a central solve at the frozen flows, except across a roll. Neither day of faults had such a refusal. |
| *survives*, for an unfit opening | **New,** and [worked out from the measurements](unfit-openings.md#the-fault-check). |
| What *survives* still believes | That an area found no tail, or no plan for new files, once its status has said so. The manual makes both depend on a search that ends in time, so no client can refute it. It also accepts that a vote begins at its own run's first period. The chains judge the first two. |
| *carried* | Its complaints about a tie's starting flow and kept flows **have tests again.** |
| *revisions*, and the simulator's audit of files | Their exception **excuses a failure,** so the guarantee is whole again and the failure is B1740. The checks still let exactly that case pass. |

B1740 has no cheap cure. An area that settles its missed versions together could give the older plan to both, but it may have served the first before the second commits.
To refuse the run is to refuse what a vote covers. To give every missed version the vote's own plan does end it, but [sends an operator back](the-record.md#which-plan-a-missed-version-gets) to a plan that it has replaced after every absence, and not only after a run into the past.

## Changed between 33868b8a and 0634bfae

A reader who wrote none of these judged each from its diff and the manual. It planted no mistakes in them.

| Change | Verdict |
|---|---|
| W1300's test | As strict. Its original case at 22 s passes. The refusal at 16 s is a new case, and a refusal can no longer satisfy an expected failure. |
| An area with lines says `STEPS_ALWAYS` | As strict. It must still say the same whatever it sheds. The Go case that was deleted was of a deleted value. |
| The differential trials let a final level give way | The old check was **wrong.** Every other rule still applies. The new judge uses the least price, so it passes a miss that only a higher one makes needless. |
| The chains skip prices on a removed tie | Right. The judge crashed on them. |
| The chains' frozen plans, runs whose levels must give way, and corrected measurements | Stricter on the whole. The old judge was **wrong** to demand a plan that breaks a limit, and to forget a corrected measurement. So was the gateway's test of a corrected level. |
| The chains excuse a tail that needs an earlier stop | **Weaker,** and the old check was right. The excuse is H1752, needs a central solve that finds no plan, and is counted. |
| The chains excuse a run that opens in a tail after a measurement | **Wider:** any departure from the planned state will do. Tried: `schedule --in-force` shows no tail that has not been adopted, so a client cannot do better. |
| *survives*, for an unfit opening | The old check was **wrong.** The new one is exact within the horizon. For a roll it is **wider** than the manual, for the same reason as the chains. |
| *survives* for a tie's outage, *proofs* and *passed hours* | Stricter. |
| `TestAFullSearchIsNotRepeatedOnUnchangedData` has a wide gap for a gross one | **Weaker,** and the old check was right. Its case is B1690. That test passes in silence once the bug is gone, where it should say so. |
| W920's test has seed 810129 for 7701 | Right. The old seed is an ordinary test with the same assertion. |
| The stand-in engine solves tiny areas exactly for up to 24 periods | **Eased** for `--periods` from 11, since a real engine stops at a gap. The default trials have at most 6 periods, and are unchanged. |
| The independent record only notes a late what-if | **Looser,** though the manual promises what-ifs no time. That record no longer fails for one that hangs. |
| That record allows a tiny study over 1% | **Looser.** The old check asked for more than a deadline allows. The new one is limited only by `gap_bound`, and 45% of the time is not a figure from the manual. |
| Its three other replacements | Right by their reasons. Of their code, only the check of revocations was read. |

The same reader took three earlier changes.

| Change | Verdict |
|---|---|
| `test_leaks.py` allows `steps`, `has_levels` and the what-ifs' header (68a6eb89) | **Wider,** and right. The guarantees list both fields, and `test_shedding_steps.py` shows that `steps` does not depend on a plan. The header is a constant, but the test does not check its value. |
| `test_measured_units.py`, at 93 MW (4ae3a390) | The old row was **wrong,** since it rose by 107 MW with a ramp of 100. The new one is exact. It runs on two of the three routes, without PyPSA by the built-in solver. |
| The simulator's `contact`, `in_force`, `followed` and `reopened` stories, read in full | Right. Each removed assertion is replaced in `adoption_stories_test.go`, `missed_versions_test.go` or in place, or was about a guess that [has been deleted](the-record.md): which plan was followed, and planning a missed version on the return. W640, S652 and H466 are now ordinary tests. |

## Changed since 6fa080f8

A reader who wrote none of these took every line that `tests/faults`, `tests/chains`, `tests/differential`, `tests/privacy` and `internal/testonly` had lost or changed
since 6fa080f8, the other changed checks that their authors had listed, and what the guarantees and the limits had gained since 33868b8a. "Tried" means that it ran the case.

### Loosened, and put back

| Change | Verdict |
|---|---|
| `test_final_levels.py` has 50 s for 22, has dropped 40, and gives a program 90 for 50 | **Loosened to fit the code.** Tried: all three are refused, and the program's case passes at 33868b8a. They are [H2970](bugs/h2970-a-hurried-update-is-refused.md). W1711's case rightly expects a refusal, since it had shed load. |
| It gives a class 60 s for 50 | **Loosened without need,** and restored. Tried: it passes with 50 under three BLAS kernels, and fails with 48. |
| `test_shedding_steps.py` and the guarantees let a request depend on whether the area sheds | **A weaker promise,** which is [S2971](bugs/s2971-a-request-shows-who-sheds.md). One case also has 105 MW for 150, so that it no longer sheds. That the request shows nothing of the files is stricter. |
| A generator that was left out rests by today's minimum down time, even after a published restart | **Changed to fit the code.** Tried: a running unit is taken for off, which is [W2972](bugs/w2972-a-later-file-undoes-a-restart.md). The chains' judge now has the same rule, so it cannot find this. |
| The guarantees call an area tiny with up to 24 periods | **A weaker promise.** Tried: 33868b8a stops at 10. It is [S2973](bugs/s2973-alternatives-in-longer-studies.md). |
| The guarantees let an area that had left end its restore alone | **A weaker promise.** It is harmless for an area that stays away, but also covers one that has returned: [B2974](bugs/b2974-a-returned-area-skips-its-comparison.md). |

### Wider or eased, and left so

| Change | Verdict |
|---|---|
| The chains' `as_begun` judges a tail from the real state if it breaks fewer limits from there | The old check was **wrong** to reject a tail that fits the real state. The new one is **wider** than that needs: the published plan chooses between two starts, and the manual does not say which it must have. Every limit must still hold from one of them. |
| The chains' `reality.py` has checkpoints, today's inflows, and room for a published output beyond today's limits | Right by the new rules of the real state, apart from W2972. It is **less independent,** since it now knows when the product moves a checkpoint. |
| An outage no longer ends an adopted tail, in `test_adopted_tail.py` and *carried* | **Weaker,** by a decided change of the rules that has its upgrade step. Until it is measured, a battery counts as charged from a unit that was out. |
| Three tests of engines use the exact stand-in, and two have the heuristic one as long expected failures | **Eased** in CI, but U8 is marked and the stand-in is a heuristic again. CI cannot see U8 grow or end, and the test on a cluster has no heuristic case. Tried: the smaller long test had not ended after 70 s, so it is rightly long. |
| The baseline's lake in `test_benefit.py` begins empty | The old figures were **wrong,** since they foresaw a trip. The set-up is **eased** too: this test no longer has water from before the measurement. |
| `TestAVoteHasNoTailThatBreaksARampLimit` raises the ramp before the roll | The same assertions. The old roll had no feasible flows, so its refusal rightly has another reason now. |
| The validator gives a lapse that 01ec76e4 planned that release's allowances for stores | **Wider,** and the old check was wrong to condemn those versions. The plan's own note grants them, for those periods only. |
| An area gives no standing vote if only a scenario consents to its equivalent | A new limit, and a stated cost of making a withdrawal take effect. It was not tried. |

### As strict, or the old check was wrong

| Change | Verdict |
|---|---|
| *carried* has no limit of four measurements, and counts no rest in the period of a trip | Stricter, and exact by the manual. Each case has wrong twins. |
| *past* and `test_runs.py` skip `x-files` | As strict. It is a digest, with no dispatch. |
| Two planted patches, and the simulator's planted hold | The same bugs on new lines. The hold's now ignores the patch as well as the file. |
| A lossy leader has 100 trials for 20 | The old check was **wrong:** with B16's three slow trials in a hundred, one deal in fifty failed it. The limit and the share are the same, the old seeds remain, and every trial must still commit. |
| The chains cancel an outage by `--until`, and restate no measurement that is too old | Right by the new rules. The judge's record still has that measurement. |
| The differential check's allowances, lengths and trial of updates; the meshed verdict | Stricter. |
| `test_monitoring.py` waits for gauges, and has a cluster of its own for a lost store | As strict. Each wait is for the exact condition. A log's unfinished last line is no longer read. |
| `wanted_step`, `withdraws_equivalent` and `unchanged_only` in the border's fields | Two fields leave an area where two did. The first is S2971, and the second is a state of a consent. |
| A run that goes back, and the warning of periods 0 to 1 | The old checks were **wrong:** they demanded W2701 and B2424. |
| `steps_test.go`, `search_test.go`, `improve_test.go` and the marks in `tests/negotiation` | As strict or stricter. The safe step's tests went with it, and nothing may now be published before the last step. |
| The texts that areas are told; the shared folder; `test_audit.py` and `test_restored_reads.py` | As strict or stricter. Each deleted case has a successor. |
| Tests of measurements that now give the gateway's record | Right, since a gateway now drops none that can count. The expected states are the same, but for an outage that is taken back. |
| A template's second copy, a tie's undated outage, a link's stated capacity and France's fixed import | The old checks were **wrong:** they demanded U1, W2414, W2117 and U20. |
| An infinite capacity, the imports' note and the pages' words | As strict. |
| The other new lines of the guarantees and the limits | They reword, or promise more. B1740's exception has gone. But "Shedding load is not reported" is no longer true beside S2971. |

### Answered by a message or by the manual

| Bug | Verdict |
|---|---|
| [W2750](bugs/w2750-second-withdrawal.md) | Right. The tests of 33868b8a already demand that a repeated `null` takes nothing, so the false "Withdrew" was the bug. The way to withdraw two has tests. |
| [W2900](bugs/w2900-correcting-an-outages-times.md) | Right. The sentence was in no release, and to let one outage replace another that it overlaps would lose booked maintenance. The design had said that restating corrects an outage, so this departs from it. |

Not read: tests that were only added, and the changes outside those five folders that no author listed, which are most of those in `tests/cluster`, `tests/client`, `tests/deploy`, `tests/api`,
`tests/study` and the migration's tests. The old study of the relief test was not run again. No fault run, chain or planted bug was run.

## With the work on the slowest runs

Readers who had not made these changes compared each with what it replaced. The changes to the imports' tests, the chains' judge, the model of the past and the simulator's audit of holds are as strict or stricter. These are not:

| Change | Verdict |
|---|---|
| `periods/test_search.py` no longer compares the dispatch's own shortfall and cost with the exact solver's | **Looser.** `Dispatch.solution` was deleted. Where the exact dispatch has no shortfall, the test still asks that the exports are feasible and optimal. |
| W1180's seed 7038 has an ordinary test that allows 1% | **Looser** than its expected failure, which asked for 0.5%. It is 0.56% dear, so the bug stays open, with another seed. |
| `sweep_test.go` checks that an unfinished window has another turn, and no longer that ordinary attempts follow | It follows the new rule. |

Nobody else has read the change to the model of the past for W3101, or the nine tests that were marked `in_order`.
