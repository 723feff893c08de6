# W404: the cost of going alone could be negative

**Found by** an independent test of the clients' reports.

**How it showed.** An area sold water below its final level after a neighbour's trip. `report` gave −1,640,000 for going alone, which costs 160,000.

**Cause.** The published plan's penalty for the missed level was taken off the cost of another plan, which had none. That came with the change that lets levels give way.

**Fix.** The plan for going alone is given without its own penalty, as the published one is.

**Test.** `test_the_penalty_of_the_published_plan_is_no_part_of_going_alone`, which fails on the old code.
