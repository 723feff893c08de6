# S2558: A revoked login was sent a version that was made 15 s later

**State:** fixed.

**Found by** an independent test of who may see and do what.

**How it showed.** A `GetSchedule` that waited at an area's page was answered after its certificate had been revoked.

**Cause.** A login was checked only as its request began.

**Fix.** `logins.confirm` checks it again just before an answer leaves or an action begins, and verifies its certificate
afresh. That also covers a body that arrives slowly.

**Test.** `TestNoAnswerLeavesOnceItsLoginHasEnded`.

**Cost.** One more verification of a certificate for each call of a page.
