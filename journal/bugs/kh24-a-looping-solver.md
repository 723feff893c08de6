# KH24: a built-in solver in an endless loop keeps its worker (partly open)

**Found by** a review of [the recorded limits](../limits-without-a-fix.md).

**How it showed.** No study is known to cause it. So a numerical failure was planted: one dual became NaN or infinite, in two solvers on eight random areas.
Of those 32 calls, 8 were still in the compiled search for a unit's schedule after 3 s. The other 24 raised an error, such as that a unit had no lawful schedule.

**Cause.** That search ended only on a comparison that is false for NaN. And a loop uses the processor, so to its worker it looks like a slow call.

**Fix.** Units are scheduled only at finite prices. Anything else is a failure of the solver, so the one that stands behind it takes the call.
That loop, and the like one that switches units, also end on a NaN.

**Still open.** A worker would not notice a loop from another cause.

| Option, none of which was built | Why not |
|---|---|
| The solver reports its progress | A loop around the report goes on reporting, and HiGHS can be silent for long in an honest solve. |
| A limit on a call's processor time | No figure suits every area, and too low a one refuses a run that would have committed. |
| A restart, with a limit that doubles | An honest long call takes up to three times as long, and a loop that the job causes comes back. |

**Test.** `test_a_price_that_is_no_number_is_a_failure_and_no_endless_loop`, seen to fail before. `test_a_built_in_solver_is_replaced_after_an_hour_in_a_loop` is expected to fail.

**Cost.** One pass over the prices for each pass over the fleet: 8 µs for 100 buses, 48 periods and 1,000 units. Whole runs were not timed.
