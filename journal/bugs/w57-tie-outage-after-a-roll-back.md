# W57: After a roll-back, a tie's outage could not be ended

**State:** fixed. There are no roll-backs on a used store any more, and [the migration](../migration.md) puts each mark into its outage.

**How it showed.** An independent tester of the operator's tools found it. This release recorded a tie's trip, and the nodes were rolled back to 5489f1a. `tieline outage --over` then exited 0 and removed nothing, so every later version kept the tie closed.

**Cause.** [L6's fix](l6-over-twice.md) stored the mark `booked` inside the outage. An earlier release removes only an outage that equals its client's in every field, and that client drops the mark.

**Fix.** The grid keeps the marked outages in a list of their own, and the outages themselves as an earlier release would. Clients are given them with their marks, as before.

**Test.** `TestAnOutageIsStoredAsAnEarlierReleaseWouldNameItToEndIt`, which failed before the fix.

**Cost.** `Grid.marked_outages` is new. If an earlier release loads a grid, the marks are lost, and the outages' times decide what is booked.

**A second reader** mixed the commands and nodes of this release and of 5489f1a. The earlier command ended a trip that this release had recorded, both before and after a roll-back. But when this release's command recorded it at an earlier coordinator,
the mark was still stored inside the outage, and the earlier `--over` exited 0 and ended nothing, twice in two tries. Also, at an earlier coordinator this release's `--over` sees no mark, and asks for `--from` if the trip's period has yet to begin.

**Second fix.** The Python client sends the marks in `ChangeTieOutagesRequest.marked`, which is new and which an earlier coordinator ignores. `booked` inside `add` is still taken, from the page and from other programs.
`test_a_ties_mark_is_sent_where_an_earlier_coordinator_ignores_it` and `TestAnAddedOutageTakesTheMarkThatTheRequestGivesApart` failed before it, and in the second reader's case the earlier `--over` now ends the trip.
The cost is that an earlier coordinator keeps no mark, so there this release's `--over` needs `--from` for a trip whose period has yet to begin.

**A third reader** mixed both releases on real processes ([runs 107, 111 and 113](../promise-checks.md#the-ninth-check)). The earlier command ended each trip that it was asked to, wherever that had been recorded. But an earlier coordinator keeps the mark of an outage that it removes.
A trip was ended there, and an outage was booked with just the same span. After the next upgrade `--over` took it for the trip and cancelled it, twice in two tries, and not without the roll-back. That ended with the roll-backs.
The cost above also outlasts the upgrade: a trip that was recorded at an earlier coordinator needs `--from` until its period begins.

## Tests that no longer exist

- `TestAnOutageIsStoredAsAnEarlierReleaseWouldNameItToEndIt` was removed in a75ad396, with [the migration](../migration.md).
- `test_a_ties_mark_is_sent_where_an_earlier_coordinator_ignores_it` was removed in 62d14b34.
