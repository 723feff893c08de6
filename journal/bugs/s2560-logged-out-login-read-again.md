# S2560: A login that had been logged out read again while the leader paused

**State:** fixed.

**Found by** an independent test of who may see and do what.

**How it showed.** A follower gave it the newest version 20 s after the log-out.

**Cause.** A known login stays valid if the store does not answer within 0.5 s, so that a group's health can be seen
without a majority. But the call itself waited 4 s.

**Fix.** A call that takes a majority also takes the majority's word on the login: see S2558. Only those that a replica
answers alone can do without.

**Test.** The case "the store was slow" in `TestNoAnswerLeavesOnceItsLoginHasEnded`.

**Cost.** One more read, only after the store has been slow.
