# B50: a what-if's solver starved unnoticed in time slices

**State:** fixed.

**How it showed.** It came with the fix of [B40](b40-two-shares-added-up.md), on a machine with so many foreground solvers that a time slice frees no processor. We put a real solver at idle priority on one processor with a busy program
at the foreground's priority, and told it of a slice every 13 s. It got 0.3% of the processor, and was never replaced. That is [B20](b20-what-ifs-on-a-saturated-machine.md) again.

**The cause.** Such a solver is now paused for twelve seconds in thirteen. But whether it starved was still judged against a thirteenth of the one second in which it ran, and Linux's 4% were over half of that.

**The fix** (`Demand.due_at_once`). In a slice on such a machine, a solver is due its share of all the processors. The same solver was then replaced by a rationed one, which got 3.6%: half of each slice. Each figure is one trial of 26 s.

**The test.** Twelve of the sixteen cases of `test_a_solver_at_idle_priority_does_not_starve_unnoticed_in_time_slices` fail without the fix. B40's test of the twelfth passes unchanged.

**The cost.** On such a machine, a worker sooner replaces its solver for what-ifs, which must then load again.

**A second reader** repeated B40's trial with two real workers, and found no harm from this fix. After the first slice, the what-if had 7.1 to 7.5% of the processor, at idle priority or rationed, and the idle solver was not replaced.
By B40's measure, the publishing run was slowed by 8.6 to 8.9%. The excess over a twelfth is about 0.03 s after each slice, which is within one look of the worker. In the first 13 s, which had a ration and then the first slice, it was 13 and 19%.
With a third worker that never paused, the idle solver was replaced in the first 13 s, and then had about 4%.

That excess is [B53](b53-ration-before-the-first-slice.md).

## Tests that no longer exist

- `test_a_solver_at_idle_priority_does_not_starve_unnoticed_in_time_slices` was removed in 67c9328c, with [the what-ifs' own lane](../what-ifs-in-a-lane-of-their-own.md).
