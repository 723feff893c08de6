# H453: rolls of two models without any store were refused

**Found by** an independent test of the fix of W386 and W403, before any release had it.

**How it showed.** An output behind an angle passed for a lake. And a dated model's `coal_0` was fixed against its own `on_0 = 0`.

**Cause.** Only plain sums showed an output, and only equations showed what a model states.

**Fix.** Any equation of one period with other variables shows an output. A dated model takes over only levels.

**Test.** `test_an_output_behind_an_angle_is_no_level` and `test_a_model_with_a_start_has_the_last_word_on_its_units`. The fault was seen on a real cluster, whose case now passes.

**Cost and limits.** A dated model that leaves a unit's first state free still chooses it.
