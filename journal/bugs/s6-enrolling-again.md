# S6: a folder that was enrolled again kept the stolen authority

**State:** fixed.

**How it showed.** After a party had been founded anew, `tieline enrol accept` in a person's old folder exited 0, and
the folder went on trusting only the stolen authority.

**Cause.** The folder kept whichever trust file had the higher serial, although the serials of two foundings have
nothing to do with each other.

**Fix.** The folder's file wins only if one of the grant's authorities has signed it. Otherwise a person's folder takes
the grant's file. A node's folder is refused with the runbook's step, because a running node would write its old file
back. So is a grant whose authority is older than the folder's, which would bring back a retired one.

**Tests.** `test_enrolling_after_a_new_founding_drops_the_old_authority` and
`test_a_late_grant_does_not_undo_a_revocation` in `tests/deploy/test_party.py`.

**Cost.** None.

**A second reader** read the change and its neighbouring cases, ran its tests, and found nothing.

**A third reader** found that the authorities were compared only if the grant's serial was the lower one. Two foundings of an area
usually have the same serial, and a running replica writes its own file back over such a grant, so the command again exited 0 in vain.
And a grant of the stolen authority with a higher serial replaced the new one in a person's folder. Both are now refused
(`test_a_new_founding_is_noticed_whatever_the_serials`, whose first case failed before). A node that has merely missed a rotation can still be enrolled.

**A last audit** enrolled a person's folder under a new founding, which replaced its authority, and then under the old one again, which was rejected.
