# KW14: clocks that were wrong alike rolled the horizon too far

**Found by** a review of [the limits that were said to have no fix](../limits-without-a-fix.md).

**How it showed.** With most of the coordinator's clocks ahead, the timetable opened a later slot, and every area voted for its roll.

**Cause.** Only the coordinator's own clocks were compared. From inside a group, two wrong clocks look like one.

**Fix.** Each receipt has the gateway's time, to the second. A slot's run is refused if more than half of the parties in it put the present a period or more
before the slot, or after it. The coordinator counts as one party, so no single area can stop the timetable, and nor can two of three. The leader carries the readings on
by measuring intervals, so a jump just before a slot is seen too. At first it refused on those alone. The simulator's seed 98, in which a leader's measure of intervals leaps, then lost
a slot with right clocks. So such readings only hold the decision back, and fresh ones refuse.

| Option | Why not |
|---|---|
| Each gateway declines a run that its own clock finds early. | One area's wrong clock would stop everybody's schedules. |
| Open no slot while the clocks differ. | Nothing would be listed, and `status` would stay green. A refused slot says why. |
| Allow only a few seconds. | A coordinator that is two minutes off publishes right schedules. |

**Cost.** If it is most of the areas whose clocks are wrong alike, their slots are now refused too.

**Limit.** An error of less than a period can roll that much early. If half of the parties or more share an error, nothing tells them from the others.

**Test.** `TestASlotCommitsUnlessMostPartiesSayThatItIsNotTime`. Its two refusals failed first. `TestACoordinatorWhoseClockIsAheadPublishesNoSlotUntilItIsCorrected` has real replicas.
