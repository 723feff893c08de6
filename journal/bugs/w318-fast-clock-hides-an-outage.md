# W318: a fast clock at a gateway hid an outage

**Found by** an independent record of clients' requests under faults.

**How it showed.** The leader's clock was eight hours fast. The area planned again only from then on, missed an outage in the next five hours, and kept its vote.

**Cause.** The periods that have begun were counted by the machine's own clock.

**Fix.** They are counted in the coordinator's time. See [the design](../frozen-plans.md).

**Tests.** `TestAPrivatePlanThatNobodyHasFollowedIsConfirmedAgainAsTimePasses`, and `TestAKeeperTellsTheTimeWhateverAMinorityReads` for a leader that has yet to hear that time.
