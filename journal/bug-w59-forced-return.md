# W59: A tie with a least flow returned from an outage without any ramp

**State:** fixed.

**How it showed.** An independent tester of the core found it, without any fault. A tie had to carry 60 to 500 MW, and had a ramp limit of 50 MW. After an outage it was committed at 500 MW at once.

**Cause.** Where the limits force a flow that the ramp cannot reach, the ramp was lifted altogether, as for a trip.

**Fix.** It is raised just enough to reach the nearer limit.

**Test.** `TestATieThatMustCarryAFlowReturnsNoFasterThanThatTakes`, which failed before the fix.

**Cost.** None.
