# W2821: a large study shed a few MW in place of a start

**State:** fixed.

**Found by** [a measurement of updates](../updates-on-todays-files.md), on seed 282001 with stores and shedding at 5,000. A rehearsal shed 3.4 MWh.

**Cause.** The pump's last premium was above the shedding price, so an area met its targets by shedding. A large fleet searches only where it is short or off its targets, and so kept its units.

**Fix.** Shedding now starts that search too, and counts in its choice of switches. The same rehearsal sheds nothing, and costs 16,000 less.

**Cost.** Where load must be shed, a large area tries up to eight switches in each call that may change its units. That was not timed.

**Test.** `test_a_large_area_starts_a_unit_rather_than_shed_to_meet_its_targets`, whose two cases failed first.
