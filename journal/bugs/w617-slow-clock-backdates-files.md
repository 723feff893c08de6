# W617: a slow clock gave a missed version the plan for later files

**Found by** an independent test of the core under faults.

**How it showed.** Three forecasts were loaded within half a second at a replica that was two minutes slow. A version that had committed
ten seconds earlier got a plan of 210 MW, where the demand and the export had been 110.

**Cause.** The replica that serves a change lists the outgoing files if the leader has yet to. It dated them by its own clock, and no
leader corrected that.

**Fix.** A change is dated by [the group's time](w616-slow-clock-invents-a-past.md). The next leader to see such a date also takes it
over, and believes it only as far as it has not seen otherwise, as it already did with the audit log.

**Test.** `TestQuickChangesByAWrongClockCountFromWhenTheyWereMade`, with a slow clock and a fast one.

**Cost.** A replica that has yet to find the time compares the clocks before a change, which takes 2 s at most.
