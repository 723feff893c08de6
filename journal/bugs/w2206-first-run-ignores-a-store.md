# W2206, W2416: a store without a plan ignored its measurement

**State:** fixed.

**Found by** independent tests of the core, and of what a run continues from.

**How it showed.** A lake was measured at 100 MWh an hour before the first horizon, or after a gap with a new file. It
was scheduled to give 600.

**Cause.** A store's account took no reading from before its first known change of level.

**Fix.** Units and stores have the same checkpoint, which says from when measurements count.

**Test.** The random histories of `tests/past`, and `test_a_first_run_counts_what_was_measured_just_before`.
