# H328: an area that has lost its plan needs a third day's data (open)

**Found by** an independent test of the operator's tools.

**How it showed.** After a gateway's restore, a run with `--start` at the next period was refused, since the other areas' files ended with tomorrow.

**Cause.** An area without a plan can enter only a run from period 0, and the horizon's length is fixed.

**Fix.** None is built. To plan the kept periods again at their published flows would change a published past, and start the open ones from an invented state. To leave them unknown needs
plans with a gap, in every reader and solver. A shorter horizon for one version needs rolls between horizons of two lengths. `--from-period 0` needs no further data, but plans the past again.

**Test.** `test_an_area_that_has_lost_its_plan_can_enter_a_run_on_the_same_horizon` is expected to fail.
