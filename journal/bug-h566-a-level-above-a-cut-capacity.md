# H566: a true level above a capacity that has been cut is refused

**Found by** `make chains ARGS="--seeds 84003"`. **State:** open.

**How it showed.** A store's capacity was cut from 900 to 400 MWh, and its gateway was restored before it had drained. The area then has to state its level, but `load` refused the true 502 MWh.

**Cause.** A measurement over 5% above the highest capacity passes for a typing error. The chain is right, since runs do plan such a store down from its published level.

**Why it is open.** After a restore the area has no plan that could vouch for the level. Without the guard, a mistyped level would sell energy that does not exist. Until then, give `capacity_mwh` as a series whose first period has room for the level.

**Test.** `test_a_level_may_be_measured_above_a_capacity_that_has_been_cut` is expected to fail.
