# L622: a slow clock withdrew a store's measurement

**Found by** an independent test of the core under faults.

**How it showed.** A lake was measured at 40 MWh. A forecast that did not repeat this was loaded at a replica that was 40 minutes slow. The
next version drew 150 MWh.

**Cause.** A file may take back a measurement that is dated in the future. The serving replica's own clock decided what the future was.

**Fix.** A change is dated by [the group's time](w616-slow-clock-invents-a-past.md). In doubt it is the later time, which keeps the measurement.

**Test.** `TestAChangeIsDatedByTheGroupsClocks`. The test's own script passes too.

**Cost.** That of [W617](w617-slow-clock-backdates-files.md).
