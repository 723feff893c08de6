# H385: the roll of a consistent model file was refused

**Found by** an independent test of the fix of W226, before any release had it.

**How it showed.** With a row `init: lake_0 = 1000`, no agreement existed on the second day. And a lake that opened and ended at 1,000 MWh was refused if its inflow varied.

**Cause.** The opening variable took the published level, but its row still bound. And one constant holds both the opening level and the first inflow.

**Fix.** On a new day, a row of carried variables alone is dropped. The file declares `first_inflows`, and the constant then follows the published level, wherever that ended.

| Option | Verdict |
|---|---|
| A margin of four median changes of the inflow | Built first. It refused some consistent days, and made up water on others. |
| Work it out from the plans | Impossible. Level 1,000 with inflow 20, and level 996 with inflow 24, are the same file with the same plans. |
| Take the first inflow for zero | Refuses nothing, but silently loses that water every day. |
| Go on if the plan ended at the model's final level | A model that opens at 2,000 and ends at 1,000 would be refilled. |
| Declare the opening level | A new model beside the old declaration would make up the whole difference. |
| Declare the first inflow | Chosen. An outdated one errs only by the change in one period's inflow. |

**Test.** `test_an_opening_variable_takes_over_although_a_row_sets_it` and `test_a_declared_first_inflow_lets_a_new_day_go_on_from_what_was_left`.

**Cost and limits.** Without the declaration or an opening variable, a day is repeated only if the constant is exactly the level left, or that and an inflow which
all other periods share. So the original case with a varying inflow is refused until its file has that field. The error and the changelog say so.
