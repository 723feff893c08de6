# W404: the cost of going alone was negative

**Found by** an independent test of the connectors.

**How it showed.** It was -1,640,000 for 160,000, where the published plan missed a final level.

**Cause.** The published plan's penalty was taken from the cost of another plan, which had none.

**Fix.** That plan's own penalty is left out.

**Test.** `test_going_alone_is_not_credited_with_a_penalty_that_it_does_not_have`. The fault was seen on a real cluster, whose case now passes. The test was not run on the old code.

**Cost and limits.** Where the two penalties differ, no least cost is given.
