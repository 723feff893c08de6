# W18: Wrong results and exceptions on odd units and grids

**State:** fixed. All five cases were real.

| How it showed | The cause | The fix | The test |
|---|---|---|---|
| `tieline central` wrote a schedule that `tieline check` rejects, for a unit that begins further below its minimum than it can ramp. | The model let the unit stop, although pglib-uc's (8) holds for a stop too. | Such a unit has no schedule, and a run says which unit it is. | `test_a_unit_that_starts_too_far_below_its_range_can_neither_run_nor_stop` |
| `tieline central` raised on islands without any generator. | HiGHS gives no verdict on a programme without variables. | Its rows are judged directly. | `test_islands_without_any_generator_get_a_verdict` |
| `go_alone` raised with a negative reactance. | The column solver bounded a line's flow by the area's total power. Round a loop with a series capacitor a flow can be many times that, so feasible plans were cut off, in runs too. | The bound grows with the line's largest shift factor. | `test_a_series_capacitor_may_drive_more_round_a_loop_than_the_area_produces` |
| A quick restart after a roll was charged as a cold start. | pglib-uc's (7) ignores the stops in a horizon's first periods. | After a roll they count, in the model and in the validator. A first horizon follows pglib-uc as before. | `test_a_quick_restart_after_a_roll_is_a_hot_start` |
| `tieline diff` misread a tie whose ends were swapped. | It compared the numbers without their directions. | It compares in the second schedule's direction. | `test_a_tie_whose_ends_were_swapped_is_compared_in_one_direction` |

The second and third were found by solving a few hundred random studies with empty areas and with reactances that nearly cancel.

**What failed.** The first form of the first fix also rejected a unit that is above its reach, such as one that is lost at its minimum, although that may stop.
The random chains found it. `test_a_unit_that_is_lost_may_stop_from_its_minimum_however_slow_its_ramp` now covers it.

**The cost.** None.

**A second reader** saw the five tests fail at 5489f1a, and read the changes to the unit model. Nothing was found.
