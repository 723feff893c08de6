# T2: A test's flipped bit could miss the live record

**State:** fixed.

**How it showed.** `TestDamageThatNothingReadsIsRepairedOnceTheGroupCanSpareTheMember` failed in one of five passes, after waiting two
minutes for a complaint.

**The cause.** The test searched the database's file from outside, and then wrote to the places that it had found. A commit in between
copied the record to a new page, so only a dead page was damaged. A copy of the file that was torn by a commit could also make the search loop for ever.

**The fix.** The replica's own test process flips the bit, while it holds the lock that a commit needs. No limit, workload or assertion has changed.

**The test.** `TestAFlipReachesTheLiveRecordOfABusyMember`. With the old way of flipping, it lost its first flip.

**Not chosen.** Pausing the process leaves a gap, since a commit that is paused may already hold its copy of the page in memory.

**The cost.** None.

**A second reader** finds the test as strict. The same bit is flipped by the same function, and the assertions are unchanged. The flip can now only be surer to reach the live record.
