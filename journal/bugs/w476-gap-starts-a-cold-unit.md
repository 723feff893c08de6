# W476: after a gap of an hour, a cold unit begins at full power

**Found by** an independent test of the fix of H452. **It is open for model files.**

**How it showed.** A unit that could reach 150 MW was committed at 500 MW in period 0. It happens with pglib-uc and PyPSA files and, by reading, with model files.

**Cause.** Each format guessed one state for the end of the gap, from a file that was written for another time.

**Fix.** `gap_rules.py` has one rule. A unit keeps its status, and the run chooses among the outputs that it can have reached, after any outage in the gap. The solvers take that range as `initial_most_mw`, and a plan records it as `x-reach_mw`.

| Option | Verdict |
|---|---|
| Cap the file's output by the ramps | Still assumes a start that nobody pays for, and leaves [H475](h475-gap-bars-a-running-unit.md). |
| Keep the last state | Brings back [H452](h452-ramp-across-a-gap.md). |
| Take the file's state if it is within reach | A quick unit that ran is still taken for off, and held to its start-up limit. |
| Let the run choose | Built. What could follow without the gap can follow with it, unless an outage came between. |

A file without a `start` says how each day begins, and an area that plans only on weekdays may well write its true state there. So that counts after a whole day without a plan, as far as it is within reach.

A first version only lengthened the first ramp. Comparing the solvers showed that a unit could then hold more reserve than any one earlier output allowed, so the dispatcher has a row for that.

**Test.** `test_a_cold_unit_gives_no_more_than_it_can_reach_in_a_gap`, and `test_units_across_gaps.py`, which enumerates every way through the gap.

**Cost and limits.** A switch in the gap counts as one in period 0, so its minimum time runs from there, as after a roll. A model file's rows do not show its ramps: its units are as it states after any gap. A program for a pglib-uc file is given one output, so its bound does not count in that run. The cost in time was not measured.

**Still open.** Keeping a model file's units as they were through a short gap caused [W524](w524-water-outlasts-a-gap.md) and [H525](h525-a-models-ramp-across-a-gap.md), and was undone. `test_a_model_files_unit_stays_as_it_was_through_a_short_gap` and `test_a_stop_before_a_short_gap_counts_once` are expected to fail.
