# W59: A tie with a least flow returned from an outage without any ramp

**State:** fixed.

**How it showed.** An independent tester of the core found it, without any fault. A tie had to carry 60 to 500 MW, and had a ramp limit of 50 MW. After an outage it was committed at 500 MW at once.

**Cause.** Where the limits force a flow that the ramp cannot reach, the ramp was lifted altogether, as for a trip.

**Fix.** It is raised just enough to reach the nearer limit.

**Test.** `TestATieThatMustCarryAFlowReturnsNoFasterThanThatTakes`, which failed before the fix.

**Cost.** None.

**A second reader** tried a least flow with a fraction, intraday runs from the period of the return and the next, and two outages, on real processes. Each return was as small as it could be.
The fix as first made has a cost, though: if the least flow then rises faster than the ramp, from 60 to 300 MW with a ramp of 50, the run is refused, where it used to commit. With a least flow of 0 on its return it was refused before too.

**That is mended.** The step on a tie's return now also allows for the flows that it must carry later. `TestATieReturnsFastEnoughForTheFlowThatItMustCarryLater` failed first, and the reader's case commits.

**A third reader** saw that case commit on real processes, also intraday and in a roll that keeps a period, and found two that the mend, as first made, had missed. Each was refused twice in two tries.
In one the least flow on the return is within the ramp, at 40 MW, and then rises to 300. In the other it is 60 and then 300, but the return falls on period 0 of a roll. With a least flow that stays at 60 that roll committed.

**The last two.** A tie that can reach its limits in the period of its return keeps its ramp, as any tie does, so the first of those refusals is right. The second came from looking for outages only within the horizon. The period before it now counts too, as `TestATieThatReturnsAsTheHorizonBeginsAllowsForALaterFlowToo` shows.
