# H215: a second restore of a gateway stopped its archiving

**Found by** an independent test of the administrator's tools.

**How it showed.** `it already has another version 2`, and no version left the store any more.

**Cause.** The first restore could not read the coordinator's archive, so the gateway archived some versions as unread. The second got them whole. An unread version gave way to a whole one only if it was the one in the store.

**Fix.** An unread version contradicts none, on either side. Archived files are never rewritten, so the gateway goes on asking the coordinator for that version.

**Test.** `TestAVersionThatWasArchivedUnreadDoesNotStopTheArchiving`.
Each Go test here was later seen to fail on the commit before the fix.
