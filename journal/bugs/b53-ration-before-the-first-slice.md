# B53: what-ifs slowed a publishing run by more than a twelfth

**State:** open: forty what-ifs can still slow a publishing run by a sixth, or by a quarter on saturated cores. They now have [a lane of their own](../what-ifs-in-a-lane-of-their-own.md), and the rations and slices below are gone. Only `python -m bench load what-ifs` shows it.

**How it showed.** In [B40's trial](b50-starved-in-time-slices.md), on one processor, the publishing run was slowed by 8.6 to 8.9%, and by 13 and 19% in its first 13 s. The promise (P81) is "at most a twelfth", as it was at 5489f1a.

**The causes.** Another worker saw only at its next look that a time slice was over. And a run paid for a ration in its first twelve seconds, and then for the slice that what-ifs had earned in those same seconds.

**The fix.** A worker looks again 10 ms before a slice ends, and counts the worker that gave it as busy from then on. A second in which nobody on the machine solves for a publishing run counts as a slice, so no ration follows it for twelve seconds.
A shorter lull counts in proportion, so that many of them starve nobody (`Lull` in `ration.py`). To charge the overrun to the ration would not have helped, since there is no ration between slices.

| The what-if's solver | Before: first 13 s | later | Now: first 13 s | later |
|---|---|---|---|---|
| Rationed | 19.4% | 8.6 to 8.9% | 8.4% | 8.2 to 8.3% |
| At idle priority | 13.2% | 8.6 to 8.7% | 8.3% | 8.3 to 8.4% |

Each row is one trial of four or five slices, and processor time is counted in hundredths of a second, which is 0.1% here. The second row was measured while a worker counted as busy for only 50 ms after its slice.
A rationed solver then still cost 8.5 to 8.6%, and up to 11.9% beside a compiler and a test suite on its processor. That overloaded trial was not repeated.

**The tests.** `tests/area/worker/test_twelfth.py` drives a worker's own loop by a simulated clock. One of its tests fails if any of these is taken out: the lull, the allowance for the debt after it, the timely look, or the counting as busy.

**The cost.** On a saturated machine, a what-if can wait twelve seconds when a publishing run begins, as it does at a worker that is never idle. It loses the last 10 ms of each slice. In the trials it got 5.7 to 6.9% of the processor,
where it had got 7.1 to 7.5% on a quieter machine. An idle worker reads the shared folder once a second.

**What remains** is shown by `test_a_short_run_is_slowed_by_no_more_than_a_twelfth`. Another worker learns that a run has begun only at its next look, which costs the run up to 0.05 s. And a solver that loads keeps its ration,
which costs about a second of processor time. In time slices alone it would take minutes to load, which is the worse fault.

Workers also count only each other. If other programs fill some of the processors, a solver at idle priority is not held to its ration, and can take [4% of a publishing run's processor](b40-two-shares-added-up.md) besides the slices.
`test_a_solver_at_idle_priority_slows_a_long_run_by_no_more_than_a_twelfth` gives the worker's loop that share by a simulated clock. It passes on one processor, and is expected to fail beside another program, with 12.8%.

**The tests of workers** no longer load a solver at idle priority, except the one about starving, because that can take minutes on a busy machine. The solver makes the same call to lower its priority, but once it has loaded (`idle_once_loaded.py`).
No assertion or limit changed. The tests of the priority and of the pause while loading were seen to fail with those taken out, and the folder passed on two processors that it shared with two busy programs and other tests.

**A second reader** only read the fix, and found no fault. The changed tests are accepted as strict in all that they assert, for none of them looked at a solver's priority before it had loaded.
They exercise less: of the tests with a whole worker, only the one about starving now loads a solver at idle priority. H29's test no longer lets its solver count as starved, and its assertion is the same.

**A third reader** tried to starve a what-if with lulls, and could not. The worker's own loop was driven by a simulated clock through twelve random patterns of 78 s, with spells of solving of up to 30 s and lulls of up to 2 s.
A rationed solver never waited more than 12.6 s, and got 6.5 to 15.6% of the processor. The least of those is a thirteenth of the time after its first wait. No real worker was used.

## Tests that no longer exist

- `test_a_short_run_is_slowed_by_no_more_than_a_twelfth`, `test_a_solver_at_idle_priority_slows_a_long_run_by_no_more_than_a_twelfth` and `test_twelfth.py` were removed in 67c9328c, with [the what-ifs' own lane](../what-ifs-in-a-lane-of-their-own.md).
