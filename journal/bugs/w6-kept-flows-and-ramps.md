# W6: kept flows broke a revised ramp

**State:** fixed.

**How it showed.** After `flow_t0_mw` was revised by 0.1 MW, the old flows were published again, and `tieline check` rejected the version.

**Cause.** `standingFlows` compared the old flows with today's limits, but not with today's ramps. The areas' new plans were within the
tolerance of the old flows, so those stayed.

**Fix.** Flows that break a ramp by more than 0.005 MW do not stand.

**Test.** `TestFlowsThatBreakTodaysRampsDoNotStand`.

**Cost.** After such a revision the run negotiates new flows, as it does after a limit is narrowed.

**A second reader** found no broken ramp in 1,198 random runs.
