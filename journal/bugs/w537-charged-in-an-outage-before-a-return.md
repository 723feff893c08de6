# W537: after a return, a battery counted as having charged during its outage

**Found by** an independent test of [W465's second fix](w465-a-returned-area-follows-its-version.md) on a real cluster.

**How it showed.** A gateway paused just after it had acknowledged the outage, and returned five periods later. The next version drew 5 MWh from a battery that had 1.

**Cause.** The old plan's ended periods counted as done, whatever outages the file had.

**Fix.** That fix was undone, so W465 is open again.

**Test.** `test_a_battery_has_not_charged_during_its_outage`, on a real cluster with periods of 3 s. It fails at 6e0ddce6, with 1.0 MWh in a battery that can have 0.6.
