# S23: Everybody was told which replica led another area's gateway

**State:** fixed.

**How it showed.** An independent tester who checked a record against the promises found it: P86 was broken in 43 replies of one run. `GetHealth` named the replica of each area that was last heard from, to dispatchers and to other areas' operators.
That showed them each of its failovers.

**Cause.** Only the list of an area's replicas was withheld, and not the field beside it that names one of them.

**Fix.** Both are withheld. `tieline status` lists another area under the area's name, and the page no longer says who leads it.

**Test.** `test_only_an_areas_own_operator_is_told_of_its_replicas`, which failed before the fix. One test of the runbook had waited for that field, as a dispatcher. It now waits for `last_heard`, which is set in the same statement. `test_an_operator_sees_the_health_and_exports_its_borders` had expected the neighbour's replica in `status`, and now expects the area.

**Cost.** A dispatcher who wants to know which replica of an area leads must ask that area's operator.

**A second reader** killed an area's leading gateway in a cluster of three replicas, and then made eleven kinds of read at each replica of the coordinator, and ran `tieline status`. Neither a dispatcher nor another area's operator
was given the name of any of that area's nodes, and its own operator was. The new test waits for its condition, and has no race that the reader could find.
