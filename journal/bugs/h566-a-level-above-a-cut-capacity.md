# H566: a true level above a capacity that has been cut is refused

**Found by** `make chains ARGS="--seeds 84003"`. **State:** open.

**How it showed.** A store's capacity was cut from 900 to 400 MWh, and its gateway was restored before it had drained. The area then has to state its level, but `load` refused the true 502 MWh.

**Cause.** A measurement over 5% above the highest capacity passes for a typing error. The chain is right, since runs do plan such a store down from its published level.

**Why it is open.** After a restore the area has no plan that could vouch for the level. Without the guard, a mistyped level would sell energy that does not exist.

The same file, with a capacity of 400 and a level of 502, is true after a cut and mistyped otherwise. So no rule on the file alone can tell, and `validate` and `load` have only the file. Three other witnesses were examined, and none was built:

| Witness | Why not |
|---|---|
| The published level, in a run | A mistyped level would be stored, and then stop every run. After a restore there is none. |
| `initial_mwh` | It is the level at the file's start, and may itself be the mistyped number. |
| The earlier capacity, noted at the gateway | A backup may lack the note, and a folder's file never has it. |

The operator must therefore say so, by giving `capacity_mwh` as a series whose first period has room for the level. The error now says that, and `test_the_error_says_how_to_state_such_a_level` follows its advice.

**Test.** `test_a_level_may_be_measured_above_a_capacity_that_has_been_cut` is expected to fail.
