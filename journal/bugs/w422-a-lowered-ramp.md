# W422: a lowered ramp raised no alarm on a tie that is sometimes closed

**Found by** an independent trial of the pages in Chromium.

**How it showed.** A tie had an hour of maintenance. Its ramp was lowered from 200 to 10 MW under steps of 120, and the control room said nothing.

**Cause.** A run sets the ramps into and out of an outage, so the comparison skipped all the ramps of a tie whose forward limit was 0 in any period.

**Fix.** It skips only those periods.

**Test.** `TestALoweredRampIsAChangeEvenOnATieThatIsSometimesClosed`.
