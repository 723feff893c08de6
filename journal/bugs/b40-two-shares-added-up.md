# B40: on a saturated machine, what-ifs took two shares from a publishing run

**State:** fixed.

**How it showed.** What-ifs may slow the most urgent publishing run by a twelfth (P81). We put two real workers on one processor, before scripted gateways. One solved for a publishing run without a pause,
but for a time slice of a second after every twelve. The other had an endless what-if. The table gives the slices and the what-if's processor time outside them, against the rest of the time. Each figure is one trial of 40 s.

| The what-if's solver | Before | Now |
|---|---|---|
| Rationed, after it had starved | 18.6% | 8.2% |
| At idle priority | 12.8% | 8.3% |

**The cause.** The gateway gives the slices, and the workers give [the ration](b20-what-ifs-on-a-saturated-machine.md). Each was a twelfth, and neither knew of the other. And where Linux shares a processor among sessions first,
a solver at idle priority gets 4% of it from a foreground one.

**The fix.** The gateway tells the worker when a slice behind the most urgent run ends, and the worker dates a file in the machine's shared folder by it. Every what-if on the machine may run until then, and gets no ration for 12 s afterwards.
While every processor has a foreground solver, one at idle priority is held to the ration too, unless it is starving.

**The tests.** `test_time_slices_and_the_ration_together_slow_a_publishing_run_by_a_twelfth` does that trial in the accounts, and gives 19% without the fix. `TestAWorkerIsToldWhenItsSliceEnds`, `test_a_worker_tells_its_machine_of_a_time_slice` and
`test_a_solver_at_idle_priority_is_paused_beyond_its_ration` test the way from the gateway to the solver.

**The cost.** In that trial the what-if got half as much time when it was rationed, and a third less at idle priority. `TakeJobResponse` has the new field `slice_left_s`, so the twelfth holds once the gateway and the machine's workers have been upgraded.

**Where it is weakest.** The twelfth is an average over a long run, and counts processor time, not what solvers cost each other in caches. A solver that is loading keeps its ration, which costs about a second of processor time, once.
If other programs fill some of the processors, a solver at idle priority can still take its 4% from a foreground solver that shares one with it.

**A second reader** found that the pause between slices let a solver at idle priority starve unnoticed, which is [B50](b50-starved-in-time-slices.md). No existing test had been changed.

## Tests that no longer exist

- `TestAWorkerIsToldWhenItsSliceEnds`, `test_a_solver_at_idle_priority_is_paused_beyond_its_ration`, `test_a_worker_tells_its_machine_of_a_time_slice` and `test_time_slices_and_the_ration_together_slow_a_publishing_run_by_a_twelfth` were removed in 67c9328c, with [the what-ifs' own lane](../what-ifs-in-a-lane-of-their-own.md).
