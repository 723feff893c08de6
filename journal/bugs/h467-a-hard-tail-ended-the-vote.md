# H467: a vote with a prepared plan was revoked as time passed

**Found by** an independent test of [the fixes to frozen plans](../frozen-plans.md).

**How it showed.** An intraday run without the area was refused, although its files had not changed.

**Cause.** The prepared plan was outdated while the area was in contact, and its successor found no tail.

**Fix.** That part of [H203's fix](h203-maintenance-from-midnight.md) was undone: a vote's tail continues only its published plan.

**Test.** `TestAVoteHasATailThatOnlyOtherLastPeriodsCanLeadInto` shows that such a vote has no tail.
