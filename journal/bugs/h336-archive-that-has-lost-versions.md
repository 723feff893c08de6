# H336 and KH13: an archive that had lost versions stopped archiving, backups and the upgrade for good

**Found by** an independent test of the administrator's tools (H336), and a second reading of [the migration](../migration.md) (KH13).

**How it showed.** An archive came back from a copy that was one version old. It took no further version, and every backup failed. An upgrade whose archive was lost could not finish,
and its advice to roll with the earlier release could not be followed once the other parties had upgraded.

**Cause.** A missing version was always taken for a folder that is not mounted, and nothing could say otherwise.

**Fix.** The messages name an empty file, `lost-through-N`, that an administrator can create in the archive's folder. Archiving, backups and the migration then do without those of the versions up to N that are missing.
Reading one still fails. To go on unasked would scatter the versions over two folders whenever a stale copy is mounted by mistake, and would let backups omit them in silence.

**Cost.** Such an upgrade takes the starting state in a plan of 5489f1a as it stands. A run from period 0 with a ramp on a tie is refused until the next roll.

**Tests.** `TestAnArchiveThatHasLostItsNewestVersionGoesOnAtAPersonsWord`, `TestAnUpgradeFinishesOnceItsArchiveIsSaidToBeLostForGood`.
The script that found H336 expects no such step, so it was run with one added.
Each Go test here was later seen to fail on the commit before the fix.
