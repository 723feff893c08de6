# W404: the cost of going alone was negative

**Found by** an independent test of the connectors.

**How it showed.** It was -1,640,000 for 160,000, where the published plan missed a final level.

**Cause.** The published plan's penalty was taken from the cost of another plan, which had none.

**Fix.** That plan's own penalty is left out.

**Test.** `test_going_alone_is_not_credited_with_a_penalty_that_it_does_not_have`. It fails on the old code. The original case passes on a real cluster.

**Cost and limits.** Where the two penalties differ, no least cost is given.
