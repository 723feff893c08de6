# L4: Nothing said which group an archive, a disk or a backup belongs to

**State:** fixed, except that two disks which both predate the fix cannot be told apart.

**How it showed.** (a) Another system's archived flows were served as version 1, and a gateway served another area's plan. (b) One foreign disk with a longer log overwrote two good ones.
(c) A coordinator that was restored from another system's backup served that system's versions.

**Cause.** Every founding is generation 1, archived files had only their key, and a recovery compared only the versions after the backup.

**Fix.**

- **Archives.** Each file's gzip header names its party and the first run that the group archived, and the store keeps that name. A file without one, or a store that does not know it yet, is matched by history:
  the folder must have the newest run that left the store, and a plan must name this area. Nothing is written beside another group's file, and a plan is never taken in place of a different one.
- **Disks.** The first leader stores a random identity, and reports carry it. A member whose identity is not the leader's or the majority's counts as blank, says so, and leaves its disk alone. With no majority for
  any identity, all wait. A group of one notes its identity beside its trust file.
- **Backups.** `restore` refuses another party's, and one that contradicts the archive. A restored coordinator compares its last two versions with every area's, and a restored gateway its last with the coordinator's.
  Callers are told why the group stays unreconciled.

The archive does not use the disks' identity. A backup of an earlier release has none, so the restored group would draw a new one and disown its own archive. A run's id is the same after any restore.

**Tests.** `TestAnotherGroupsFolderIsNeitherServedNorWrittenTo`, `TestAnEarlierReleasesArchiveAndBackupAdoptTheGroupsIdentity`, `TestDecide`, `TestAnotherGroupsDiskChangesNothing`, `TestAGroupOfOneKnowsAnotherGroupsDisk`,
`TestAnotherPartysBackupIsRefused`, `TestTheBackupOfAnotherSystemIsNeverServed`, `TestAnotherAreasBackupIsNeverServed`.

**Cost.** New keys in the store, a comment in each archived file, `Identity` in reports, and `Recollection.earlier`, which repeats what the coordinator told the area. Each start scans the database once more, as far as the identity.
A read of an earlier release's file reads at least one more. A folder that lacks the group's newest archived run no longer serves such files, so folders that L1 scattered must be merged.

**Limits.** A disk gets its identity only once a leader of this release has run on it. A foreign disk without one never overwrites disks that have one, but is itself replaced once the group's log has passed it.
Areas of an earlier release send no versions to compare. A backup without versions contradicts nothing, and neither does any backup in a system that has none.
