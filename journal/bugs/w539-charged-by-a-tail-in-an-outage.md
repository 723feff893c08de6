# W539: a battery that was out during a followed tail was credited with the tail's charge

**Found by** an independent test of [W486's fix](w486-a-tail-only-caps-a-level.md) on a real cluster.

**How it showed.** Its level stepped from 2 to 7.4 MWh in the middle of its outage, and the roll spent that.

**Cause.** `left_by_tail` ignores outages, and that fix made its level exact, where it had been a cap.

**Fix.** That fix was undone, so W486 is open again. To skip only the periods in `outages` would not do: a model file states an outage by its own bounds, and a PyPSA file may.

**Test.** `test_a_battery_that_was_out_has_not_stored_what_the_tail_planned`.
