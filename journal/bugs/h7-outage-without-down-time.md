# H7: An outage of a unit without a minimum down time stalled every run

**State:** fixed.

**How it showed.** With `time_down_minimum` 0, every run after the outage was recorded went on until its deadline.

**The cause.** The model tripped the unit in the first open period ([W3](w3-early-trip.md)), and let it start again in that same
period. The validator saw a unit that stayed on and broke its ramp, and rejected every plan.

**The fix.** A unit now trips in a period of its outage, in which it cannot run, and rests for at least one period.

**The test.** The cases with `time_down_minimum` 0 in `tests/area/model/test_trips.py`.

**The cost.** None.

**A second reader** saw the cases with `time_down_minimum` 0 fail at 5489f1a, and read the fix. Nothing was found.
