# L2405: a repaired trip was forgotten by a run that opened earlier

**State:** fixed.

**Found by** an independent test of what a run continues from.

**How it showed.** Coal tripped at 07:00, a run from 10:00 counted that, and `--over` ended it. A run from 09:00 had the
unit at 300 MW, four hours before its rest was over.

**Cause.** Only the plan's notes remembered the trip, and a run dropped those that a later period had counted.

**Fix.** The gateway keeps the time out, and [one replay](../one-replay.md) reads it in every run.

**Test.** The random histories of `tests/past`, and
`test_a_trip_that_a_run_has_counted_stays_counted_once_it_is_repaired`.
