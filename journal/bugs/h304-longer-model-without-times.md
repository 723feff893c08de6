# H304: a longer model failed every run without times

**Found by** an independent test of the connectors.

**How it showed.** A dated model of 12 periods passed every check on a grid of 8 without a `start`. Each run then failed.

**Cause.** The adapter took a run without times for a first reading of the file, and planned all of its periods.

**Fix.** It always plans the horizon that it is given.

**Test.** `test_a_longer_model_serves_a_run_without_times`.
