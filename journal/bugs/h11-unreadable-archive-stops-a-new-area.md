# H11: One unreadable archived file stopped every run once an area was added

**State:** fixed.

**How it showed.** With version 1's file damaged, a new area never caught up, and each day-ahead run was refused.

**Cause.** A gateway installs versions in order, and could not pass one that the coordinator could not read. The same held for a restored gateway, and for an inquiry about a run that had been pruned.

**Fix.** If the archive fails, the coordinator gives only the numbers of the archived versions, and the gateway installs them as *unread*. It asks for such a version when somebody wants it, and gives `unavailable` while that fails.
The outcomes of runs are read from the store alone. To call those versions absent would have been simpler, but false for an area whose store is new and which had taken part.

**Test.** `TestAnAreaJoinsAlthoughAnArchivedVersionCannotBeRead`.

**Cost.** `Inquiry.archived` and `Version.unread`, which say nothing of an area's model. A gateway needs the coordinator for each version that it passed over. It holds once that gateway and the coordinator have upgraded.

**A second reader** read the change and reran its test, and found nothing. No new case was run.

**A third reader** restored a gateway four versions behind, without its own archive, and with one of those versions damaged in the coordinator's. Day-ahead and intraday runs committed. That version was unavailable at the gateway
until the file was mended, and then readable.
