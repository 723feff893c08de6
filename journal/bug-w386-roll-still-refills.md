# W386: a roll still refilled some stores of model files

**Found by** an independent test of the fix of W226.

**How it showed.** The second day drew 1,800 MWh from an empty lake, if its least level was a row, or if its balance was `<=` and
the file had no `stores`.

**Cause.** The constant of any row with the first level passed for the opening, and a lake often ends at its least level. Without
`stores`, only an equation made a series a level.

**Fix.** A row is no opening if it is a plain limit, or recurs in the next period. An inequality makes a level too, unless the
series shares another row with other variables, as a unit's output with a ramp does. A fixed variable of no series, such as
`initial_level`, now counts towards the opening constant.

**Test.** `test_a_limit_on_the_level_does_not_pass_for_the_opening` and `test_a_lake_that_may_spill_is_not_refilled`.

**What is left.** A lake that is not in `stores`, has a `<=` balance and also backs a reserve passes for such an output.
[H385](bug-h385-consistent-roll-refused.md) leaves a small refill. `tests/adapter/test_open_bugs.py` shows both.
