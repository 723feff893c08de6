# W49: a bound could be false if a unit's output was just above a limit for stopping

**State:** fixed.

**How it showed.** It was found by reading, in the search for [W46](w46-false-bounds-beside-odd-units.md). In the test a unit stands at 50.0009 MW, with a shut-down limit of 50, and load is shed at a million for a MW.
The model's optimum was dearer by 3,600 than a plan that keeps every limit exactly.

**Cause.** An output up to 0.001 MW above a limit for stopping is moved onto it, so that rounding does not forbid the stop. The ramp up then began there too, and the model lacked the unit's quickest rise.

**Fix.** The unit's ramp up is longer by as much as its output was moved, in the model and in a program's file. A move of under a watt is left alone, since solvers are hardly more exact than that.

**Test.** Both cases of `test_an_output_just_above_a_limit_for_stopping_may_rise_by_its_whole_ramp` fail without the fix. Of 2,867 solves in random chains, 426 had such a limit, and the validator accepted every plan.

**Cost.** In that run, such a unit may rise by up to 0.001 MW more than its ramp in any period. The validator allows 0.005.

**A second reader** found no fault by reading, and reran the test. A longer ramp only adds schedules, so it cannot raise a bound.
