# S472: scouting showed the exact price of an idle unit

**State:** fixed.

**Found by** `test_no_marker_crosses_the_border`, as soon as [scouting](../scouting.md) had been added.

**Cause.** Scouting tries flows at the edge of an area's reach, where a unit that no good schedule uses is at the margin. Its price crossed as a multiplier and as an end price.

**A first fix** had the worker round the multipliers, and leave out the end prices unless the task asked for them. That left three faults. A slow area, an engine, or any area late in a run is always asked, since it may
not be called again. The gateway checked nothing. And a quick area whose worker died before the appraisal was published with no prices at all.

**Fix.** The worker answers exactly, and the gateway stores that as it does any answer. For a task with `afresh`, it sends only two digits of each price's distance from the offered one, and says that it has kept the end prices back.
The appraisal begins by recalling those of the plan that has won. The gateway answers that from its store, so it takes no worker and no solver call, and is waited for even in the reserve.
A rounded price can raise doubt about an agreement, but is never published. Package `tryout` has the rule, and rehearsals use it too.

Scouting's steps need to know which area is cheaper, so the multipliers cannot be left out.

**Tests.** That one, unchanged, `TestAGatewayKeepsBackTheExactPricesOfAPlanThatIsOnlyTriedOut`, which replaces a test of the worker's rounding,
`TestAScoutedPlanIsPublishedWithItsExactPricesThoughItsWorkersHaveDied` and `TestARoundedPriceIsNeverPublished`.

A second reader saw each fail. The first finds "price of an idle unit" before fd22c0fd. The others fail before 2385fb46, given only its messages and package `tryout`.
The last two then stop while they look for a recall, so they were also run with a recall that keeps the rounded prices. Both fail by the price that is published.

**Cost.** One more round trip, if a scouted or consulted plan wins. The coordinator still learns an idle unit's price to two digits. One that departs from the method can recall any plan's prices, as it could always have any plan appraised.
