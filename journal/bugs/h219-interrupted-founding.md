# H219: `party found` could not be repeated after a full disk

**Found by** an independent test with full disks.

**How it showed.** The command said to give it again, and then that the folder already belonged to a party.

**Cause.** Any `ca.key` counted as a finished founding.

**Fix.** The folder is marked `founding.unfinished` until the last file is written. A marked folder is founded afresh.

**Test.** `test_a_change_that_met_a_full_disk_can_be_repeated` fails each write of each change in turn.
