# W243: a run started from a state that the area never had

**Found by** an independent test of disks and archives.

**How it showed.** An area returned while the roll that it had missed was in an unreadable archive. The next version broke a unit's minimum down time.

**Cause.** Workers take the starting state again from the plan before the roll, to mend plans of protocol 3. The gateway withheld that plan only if it could see that the area had missed the roll.

**Fix.** It is given only for a roll from before the store was migrated, and never if that version is unread.

**Tests.** `TestAVersionThatWasPassedOverGetsNoNeighboursPlan`.
