# H203: maintenance from the tail's first period ended a vote

**Found by** an independent record of clients' requests.

**How it showed.** A loaded unit with a shut-down limit was booked out from the midnight at which the horizon ends. The area revoked its vote, and its next vote had no tail, although another unit could carry everything.

**Cause.** The horizon's plan does not see the outage, and the tail could change only its own periods.

**Fix.** If there is no tail, the worker plans the horizon's last four hours again together with it, at the same flows, and then the last twelve. The version keeps its agreed plan.
The prepared one is stored with the vote as its first replan, so the existing rules decide when it is served, published or outdated. To make the run itself see the outage was rejected: its
bound would be for another problem than the files state. A hopeless tail now costs up to two more solves, once for each plan.

**Test.** `test_a_unit_ramps_down_for_maintenance_that_begins_with_the_tail`, which also shows the failure without preparing, and `TestAFrozenAreaFollowsThePlanThatPreparesForItsTail`.
