# B5: a solver that gave up once had the run refused as infeasible

**State:** fixed.

**How it showed.** A `Solver` returned `None` once, after it had made plans, and the run was refused because the area had "no plan at any flows".

**Cause.** Only engines that take bids were compared with their earlier answers.

**Fix.** `None` counts as a failure, and the call is repeated, if this worker or the run's stored state has seen a solution of the kind that was asked for.
Relaxed solutions alone do not contradict the claim that there is no integer one.

**Test.** `tests/adapter/test_giving_up.py`.

**Cost.** None.

**A second reader** read the fix and ran no new case.

**A third reader** had a solver in a real cluster give up once, on its first integer request of a run, and the run was refused because the area had "no schedule at any flows". A `None` that nothing contradicts
is now believed only when the same request gives it twice, for engines that take bids too. `test_giving_up_once_before_any_such_solution_proves_nothing_either` failed first in all three cases.
An area that really has no plan now takes one more call to say so.

**A fourth reader** rehearsed a solver that gives up on its first request, on its second, and so on to the 39th, and an engine up to its 13th. No run was refused.
