# W464: a vote paired its published plan with another plan's tail

**Found by** an independent test of [the fixes to frozen plans](../frozen-plans.md).

**How it showed.** An absent area's roll drew on a lake that the day before had emptied.

**Cause.** The tail of a prepared plan was stored with the vote's own too, and was reused once the prepared one was outdated.

**Fix.** That part of [H203's fix](h203-maintenance-from-midnight.md) was undone: a vote's tail continues only its published plan.

**Test.** `TestAVoteHasATailThatOnlyOtherLastPeriodsCanLeadInto` shows that such a vote has no tail.
