# W2423: a measurement could not undo a false trip

**State:** fixed.

**Found by** an independent test of what a run continues from.

**How it showed.** A false trip at 08:05 was counted and ended, and the unit was measured on at 08:20. It was published
as off for five hours.

**Cause.** The plan's notes kept the outage's period, which came after the measurement's rounded time.

**Fix.** The end that `--over` stamps means "by then". Such an outage is ignored if the measurement that counts has the
unit on after its beginning.

**Test.** The random histories of `tests/past`, and `test_statements_count_by_their_exact_times`.
