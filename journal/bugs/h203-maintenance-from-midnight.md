# H203: maintenance from the tail's first period ended a vote

**Found by** an independent record of clients' requests.

**How it showed.** A loaded unit with a shut-down limit was booked out from the midnight at which the horizon ends. The area revoked its vote, and its next vote had no tail, although another unit could carry everything.

**Cause.** The horizon's plan does not see the outage, and the tail could change only its own periods.

**Fix, in part.** If new files leave no tail, the worker plans the horizon's last four hours again together with it, at the same flows, and then the last twelve.
So recording that maintenance no longer ends the vote. A hopeless tail then costs up to two more solves.

**Still open.** The next vote has no tail. Storing a prepared plan with that vote, beside the published one, made the reported case pass. It was undone, since it caused
[W464](w464-a-tail-of-another-plan.md) and [H467](h467-a-hard-tail-ended-the-vote.md). To make the run itself see the outage would bound the gap of another problem than the files state.

Chain 81023 met it by chance: a unit ended the horizon too high to stop for maintenance in the tail's second period. The judge had offered a tail in which that unit trips,
which no roll with time to ramp it down may publish. It now counts such cases under this issue.

**Tests.** `test_a_unit_ramps_down_for_maintenance_that_begins_with_the_tail` and `TestACutOffAreaFollowsTheNewPlanThatPreparesForItsTail`.
`TestAVoteHasATailThatOnlyOtherLastPeriodsCanLeadInto` is expected to fail.
