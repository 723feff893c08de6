# W208: an area that returned while planning kept the old plan

**Found by** an independent test of the core on real processes.

**How it showed.** A version that committed after a trip used the tripped unit for good, because the link returned before the new plan was found.

**Cause.** Nothing recorded that a change awaited its plan, and a version got its plan in the write that installed it.

**Fix.** A change is listed when it is seen. A missed version is installed at once, and gets its plan in a second write. Until then the plan is `unavailable`, the version is not archived, and the next run waits. After three minutes with a worker but no plan, it gets the last confirmed one.

**Tests.** `TestAMissedVersionWaitsForThePlanThatIsStillBeingMade`.
