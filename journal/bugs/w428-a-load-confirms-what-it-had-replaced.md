# W428: after a restore, a load confirmed a revision that its folder had replaced

**Found by** an independent test of the operator's tools.

**How it showed.** `load --replace` had taken a revision back after the backup. The restore's `load` left it in force, and a unit of 100 MW was committed at 350.

**Cause.** Loads that the group does not know were passed over. The file had not changed, so the revision stayed.

**Fix.** The id of a load with `--replace` is marked. If the group lacks such a load, a part that would be kept is a conflict. Other lost loads need no rule, since their edits are still in the folder.

**Cost.** The same conflict arises once if the marked load was interrupted, or went to another cluster.

**Test.** `test_a_revision_that_was_taken_back_does_not_return_unasked`
