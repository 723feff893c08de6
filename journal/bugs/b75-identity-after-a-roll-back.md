# B75: A replica disowned its disk in the upgrade after a roll-back

**State:** fixed. [One identity](../one-identity.md) replaced the note, and since [the migration](../migration.md) a used store has no roll-backs. What follows is the history before that.

**How it showed.** An independent tester of the operator's tools found it, with real processes. A group was upgraded from 5489f1a and rolled back, and that release restored the backup from before the upgrade.
In the next upgrade the last replica waited for ever, and said that its disk belonged to another group.

**Cause.** The restored store had no identity, so the first upgraded leader drew a new one. It reached the disk of the replica that had yet to be upgraded, whose note still had the first.

**Fix.** A leader whose store has no identity takes the one in its note, if the store was restored after that note was written. A generation is the time of its restore, which tells.
A replica that copies such a store from another keeps its note. A first attempt lacked that, and the tester's case still failed, since each replica of a rolling upgrade copies the leader's state.
This release's own `restore` gives such a backup the same identity, so no backup gets it that could not before. A disk that was never restored, or was restored earlier, may be another group's, and still gets a new one: see [L4](l4-group-identity.md).
The vouchers of the first upgrade can be checked again too. The archive has an identity of its own, and is not affected.

**Tests.** `TestAGroupKeepsItsIdentityThoughAnEarlierReleaseHasRestoredIt`, which failed without the fix, and `TestADiskThatWasRestoredBeforeTheNoteIsNotGivenItsIdentity`. The tester's case now completes its second upgrade.

**Cost.** A replica that copies a state from a restore that is newer than its note scans the database once more.

**What is left.** A leader without a note, as on a new machine, cannot know the identity, and one whose note has been copied since the restore does not trust it. Nor can copies of the disks from before the upgrade be told from another group's.
A new identity is then drawn as before, and a replica that disowns its disk must be given an empty `data_dir`. `TestALeaderWithoutANoteKeepsTheIdentityAfterARollBack` shows the new identity.

**A second reader** repeated the case with real processes at 0a3ec2df, for a gateway's group, and for a coordinator's in which only the follower that was upgraded first had a note. It then killed each replica in turn,
and restored a new backup. Both groups kept their identity. The three tests gave the same result in twelve runs on busy cores.

## Tests that no longer exist

- `TestADiskThatWasRestoredBeforeTheNoteIsNotGivenItsIdentity`, `TestAGroupKeepsItsIdentityThoughAnEarlierReleaseHasRestoredIt` and `TestALeaderWithoutANoteKeepsTheIdentityAfterARollBack` were removed in 0f62c8b0, with [one identity](../one-identity.md).
