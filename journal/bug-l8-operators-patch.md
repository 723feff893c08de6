# L8: creating a scenario deleted the operator's own patch

**State:** partly fixed. A study that is changed during an upgrade replaces the revisions, which are then kept as files.

**How it showed.** On a local cluster, `load` with a new and empty scenario folder deleted what `revise --scenario` had
stored.

**Cause.** Every area was sent the study's patch, and an empty one deletes.

**Fix.** `loaded-patches.json` records the digest of each patch that came from the study. An area is sent one only if that has
changed, or if the area has lost it.

**Test.** `test_a_load_deletes_only_the_patches_that_came_from_the_study` in `tests/cluster/test_loading.py`.

**Cost.** One more file. A scenario that an earlier build loaded has
no record, so its next reload still replaces every area's patch.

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

**Still open.** If the study is changed before this release has once seen it unchanged, nothing says which files changed: the old record is one digest of them all, and the gateway's log has none. The files' times would mislead when
a folder is swapped, and to pass over a file that did change would publish schedules from stale data. So the study's files are loaded, and a revision that is replaced without having been known to be due is kept in the area's credentials folder,
from which `revise` loads it again (`test_a_revision_that_is_replaced_unasked_can_be_loaded_again`). `test_a_revision_outlasts_a_change_to_the_study_during_an_upgrade` is expected to fail.
