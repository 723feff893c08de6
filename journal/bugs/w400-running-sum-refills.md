# W400: a roll that kept periods refilled a level that is a running sum

**Found by** an independent test of the connectors.

**How it showed.** The published level jumped from 0 to 1,860 MWh.

**Cause.** Openings were carried only into a run from period 0.

**Fix.** A model's openings take the values that the past had when its first period began, in every run.

**Test.** `test_a_running_sum_keeps_its_carried_opening_while_periods_pass`. It fails on the old code. The original case passes on a real cluster.

**Cost and limits.** A declared running sum from a constant that does not fit is refused. It needs an opening variable.
