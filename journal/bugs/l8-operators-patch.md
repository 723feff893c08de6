# L8: creating a scenario deleted the operator's own patch

**State:** fixed.

**How it showed.** On a local cluster, `load` with a new and empty scenario folder deleted what `revise --scenario` had
stored.

**Cause.** Every area was sent the study's patch, and an empty one deletes.

**Fix.** `loaded-patches.json` records the digest of each patch that came from the study. An area is sent one only if that has
changed, or if the area has lost it.

**Test.** `test_a_load_deletes_only_the_patches_that_came_from_the_study` in `tests/cluster/test_loading.py`.

**Cost.** One more file. A scenario that an earlier build loaded has
no record: see [below](#patches-in-an-upgrade).

**A second reader** found three more ways to lose a revised patch: a local `load` after the study's own patch, which the
operator had replaced, was removed; an operator's `load`; and, by the same code, `load` after a restore. The gateway now
marks the patches that `revise` loads, and no `load` deletes those, unless a local cluster's study has lost the whole
scenario (`test_no_load_deletes_a_revised_patch`). This adds the fields `revised`, and holds for patches that are revised
after the client and the gateway have been upgraded. A revised patch that a backup brings back stays, with a warning.

**A third reader** found the same loss for an area's own file. On a local cluster, any edit of the study, even to another area's file,
had the next `load` or `up` replace every operator's revision in silence. `loaded-areas.json` now records each file's digest, and a revision
stays unless the study's file for that area has changed, or the revision does not fit the new grid, which gives a warning
(`test_a_change_to_the_study_undoes_no_revision_of_another_file`, which failed first). The first load of a changed study
after an upgrade has no such record, and still replaces every file.

**A fourth reader** found that a revision which withdrew `share_market_flows` counted as not fitting, so an edit of another area's file gave the consent back. It now stays (`test_a_revision_can_withdraw_the_consent_to_market_flows`).
And `up` and `load` now make the missing record while the study is unchanged, which costs one reading of it (`test_a_revision_outlasts_an_upgrade_and_a_later_change_to_the_study`). Both failed first.

**A study that is changed during an upgrade.** The old record is one digest of all the files, and the gateway's log does not tell a `load` from a `revise`. Such a study used to replace every revision, and keep a copy.
`unrecorded.py` now judges each area that has no digest. It uses the times at which the files' inodes changed, which copying and unpacking cannot set back.

| What is known | What happens |
|---|---|
| The area has had only one file, or has the study's but for recorded outages. | The study's is loaded. |
| The area's file is the only one written since the last load, so it is the one that changed. | The study's is loaded, as without an upgrade, and a copy of the other is kept. |
| Other files were written, and this one was not. | The area keeps its file, with a warning. |
| It was written along with others, or no file's time shows the change, as after a swap of folders. | The area keeps its file. All else is loaded, and the command ends with status 4, so that a script does not publish from stale data. |

The last two give the `revise` that loads the study's file. `test_a_revision_outlasts_a_change_to_the_study_during_an_upgrade` and `test_a_revision_stays_and_the_load_fails_if_its_file_may_have_changed` failed first.
The test of the copy used to expect the loss, and now edits the area's own file.

The cost falls on somebody who has loaded several studies under the earlier release, and edits several files before the first `up`: one failed command, and a `revise` for each edited area.
A swapped folder in which only some files are newer than the last load gives just the warning for the others.

**A fifth reader** moved another folder into the place of the study, or of its `areas`, and then wrote `grid.json`. A changed file counted as untouched, and `load` ended with status 0. The files in a folder that has been moved
now count as written (`test_an_old_file_in_a_folder_that_was_swapped_in_may_have_changed`, which failed first). By reading, a checkout writes just the files that differ, and a copy or a restore of the study writes all, so both are judged safely.
The times can still mislead if an entry of the moved folder is made afterwards, or if the cluster's folder is copied without its times between two edits. Then a file is kept with the warning and its `revise`, or is replaced and kept as a copy. Neither loses anything or is silent.
The changed test of the copy is as strict: it keeps its assertions and gains one, and its old case now expects the revision to stay.

**A sixth reader** tried five swaps. A swapped folder above the study went unnoticed, and now counts too (`test_the_files_of_a_study_in_a_folder_that_was_swapped_in_count_as_written`, which failed first).
A swap that is followed by `sed -i` in the same folder still gives only the warning. Its times are those of an ordinary `sed -i` beside any new file in the folder above, which should not fail a command.

## Patches in an upgrade

A patch that an earlier release's `revise` had loaded has no mark, and its scenario has no record of the study's patches. So the next reload of that scenario on a local cluster replaced or deleted it, however long after the upgrade.
`up` and `load` now make the record for each scenario whose files are still those that were loaded, which costs one reading of it. Two cases of `test_an_operators_patch_outlasts_an_upgrade` failed first.

If the scenario's files change between the last load under the earlier release and the first under this one, the gateway's patch may be an earlier one of the study's, which must go, or the operator's.
No call returns a patch, so it can be neither compared nor copied. Such a scenario is now left as it is until each of its patches has been deleted with `scenarios --delete`, or loaded again with `revise`, which marks it.
`up` skips it with a warning. `load` and `run --scenario` fail, and give both commands for each area. They do so every time, so that no script goes on with a stale patch.
Both cases of `test_a_scenario_that_changes_during_an_upgrade_waits_for_its_patches_owners` failed first. It replaces the expected failure, which wanted the `load` to succeed.

**The cost** falls on somebody who edits a scenario before the first `up`: one command for each area that has a patch in it. Until then `load` stops at that scenario, and a run that is submitted with a dispatcher's credentials gets the scenario as it was.

**A reader of the record for unchanged scenarios** had 5489f1a load a study and an operator's patch on a real cluster, upgraded, and then changed the scenario. The patch stayed.
An `up` that fails because the cluster cannot take a run makes no record, so a scenario that changes after it counts as changed during the upgrade.

**A second reader** upgraded a real store of 5489f1a with one changed and one unchanged scenario. `up`, `load` and `run --scenario` did as is said above.

**An operator's own `load`,** which a local `load` also runs after a restore, still deleted every patch without a mark. A gateway now marks a study's patches too, and `ListScenarios` gives those with neither mark as `unattributed`.
That `load` replaces and marks such a patch if the folder has one. Otherwise it keeps it, finishes, and then fails with both commands, since the patch may be a stale one of the study's. A local `load` says so once for each restore.
The tests are `TestAnEarlierBuildsPatchIsUnattributedUntilItIsLoadedAgain` and `test_an_operators_load_spares_a_patch_that_was_revised_before_an_upgrade`, which was the expected failure. A patch from the real store was kept as well.
The cost is one field in a reply, one key for each patch, and one command for each patch that left the folder during the upgrade. A command or a gateway's leader of an earlier build deletes as it did.

**A roll-back** left three faults. The test of each failed first.

| What happened | Fix | Test |
|---|---|---|
| A build of protocol 3 that replaced a study's patch left its mark, so an operator's `load` deleted the revised patch. | A mark is written with its patch, so one with an older revision in the store does not count. A digest would have had every listing read every patch, and most changes list first, for their ticket. | `TestAPatchThatIsRevisedDuringARollBackIsNotTakenForTheStudys`, which was the expected failure |
| A local `load` deleted an unattributed patch once the study lost its own for that area, although an earlier `revise` might have replaced it. A plain upgrade had this too. | The scenario waits, with the same message as above. | `test_a_patch_that_leaves_the_study_takes_no_unmarked_one_with_it` |
| The earlier build loaded a changed scenario, and left `loaded-patches.json` as it was. If the change was then undone, `load` succeeded and the gateway kept the changed patch. | `loaded-scenarios.json` shows that the record is stale, and the scenario is treated as in an upgrade. | `test_a_scenario_that_was_loaded_during_a_roll_back_leaves_no_patch_in_silence` |

A real cluster was taken from 5489f1a to this release, back, and forward again. Both kinds of `load` kept the patch that had been revised meanwhile, and the operator's deleted one that was the study's.
The cost is one more file, and one command for each patch that an earlier build loaded and the study later drops.

A `revise` of an earlier build that gives the very bytes of the study's patch writes nothing, not even to the log. No later build can know of it, so that patch remains the study's.

Another reader read these last three repairs and found no fault, but ran no new case.

## Tests that no longer exist

- `TestAPatchThatIsRevisedDuringARollBackIsNotTakenForTheStudys`, `TestAnEarlierBuildsPatchIsUnattributedUntilItIsLoadedAgain`, `test_a_patch_that_leaves_the_study_takes_no_unmarked_one_with_it`, `test_a_revision_outlasts_a_change_to_the_study_during_an_upgrade`, `test_a_revision_outlasts_an_upgrade_and_a_later_change_to_the_study`, `test_a_revision_stays_and_the_load_fails_if_its_file_may_have_changed`, `test_a_scenario_that_changes_during_an_upgrade_waits_for_its_patches_owners`, `test_a_scenario_that_was_loaded_during_a_roll_back_leaves_no_patch_in_silence`, `test_an_old_file_in_a_folder_that_was_swapped_in_may_have_changed`, `test_an_operators_load_spares_a_patch_that_was_revised_before_an_upgrade`, `test_an_operators_patch_outlasts_an_upgrade` and `test_the_files_of_a_study_in_a_folder_that_was_swapped_in_count_as_written` were removed in a0571907, with [the new way of loading](../loading-a-folder.md).
