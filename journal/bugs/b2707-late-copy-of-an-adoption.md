# B2707: a late copy of an adoption replaced a later plan

**State:** fixed.

**Found by** an independent test of the core under faults.

**How it showed.** A copy of an answered `AdoptPlan` arrived after the next version and a new forecast. The area planned
again from that request's period, and could then not be held.

**Cause.** A request asks for a new plan by a write of its own, which its ticket did not guard.

**Fix.** `once.MayChange` stops a repeated or overtaken request before that write.

**Test.** `TestALateCopyOfAnAdoptionAsksForNoNewPlan`.
