# W403: a model with a `start` chose its opening level anew each day

**Found by** an independent test of the connectors.

**How it showed.** 1,500 MWh were drawn from a cyclic lake that had been left empty.

**Cause.** Openings were carried only for files without a start.

**Fix.** A model's openings take the values that the past had when its first period began, in every run. A model with a start takes over only the levels that it leaves free.

**Test.** `test_a_model_with_a_start_takes_over_the_level_unless_it_states_one`. It fails on the old code. The original case passes on a real cluster.

**Cost and limits.** None is known.
