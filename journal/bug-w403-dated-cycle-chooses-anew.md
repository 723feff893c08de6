# W403: a model with a `start` chose its opening level anew each day

**Found by** an independent test of the connectors.

**How it showed.** 1,500 MWh were drawn from a cyclic lake that had been left empty.

**Cause.** Openings were carried only for files without a start.

**Fix.** A model's openings take the values that the past had when its first period began, in every run. A model with a start keeps those that it fixes.

**Test.** `test_a_model_with_a_start_takes_over_the_level_unless_it_states_one`. The fault was seen on a real cluster, whose case now passes. The test was not run on the old code.

**Cost and limits.** None is known.
