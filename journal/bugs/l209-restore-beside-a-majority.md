# L209: a restore on one replica overwrote two intact disks

**Found by** an independent test of backups and full disks.

**How it showed.** One disk of a stopped gateway was lost, and the backup was restored onto it. The other two copied it without a word, and lost a plan and an outage.

**Cause.** A restore takes its term from the clock, so its log is always the latest.

**Fix.** While a majority of the disks has one earlier generation, every replica waits and says so, and `backup` refuses. A person decides by emptying
either the restored disk or the others. The runbook has always had them all emptied, so no option is needed. Whenever a replica does
give up a state for another generation's, it first keeps that as `before-restore-…`, by hard links.

We could have let the majority go on by itself. But somebody who meant to go back would then see a working group, and the restore would be dropped in silence.

**Cost.** A needless restore stops the group until one disk is emptied. A copy holds its space until somebody removes it.

**Tests.** `TestANeedlessRestoreLosesNothing` and `TestTheDiskThatARestoreReplacesCanBeRescued`. The script that found it accepts any wait. These also follow both ways out of it.
Each Go test here was later seen to fail on the commit before the fix.
