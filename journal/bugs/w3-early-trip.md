# W3: An outage tripped a healthy unit long before it began

**State:** fixed.

**How it showed.** A unit whose minimum up time reached past an outage booked for period 9 was taken off in period 1. The run
got a false proof that no agreement exists or, with a shedding price, committed 1,050 MWh of shed load with a gap bound of 0.

**The cause.** The solvers knew only stops that obey a unit's limits. The model could express a trip only by changing the unit's
initial state, so it put every trip in the first open period, and the validator and the documents followed it.

**The fix.** A unit now has `trips_at`, the first period of an outage for which it cannot shut down in time. It is on until
then, and that one stop is free of its minimum up time, its ramp and its shut-down limit. The dynamic programme and the plain
model both know this. The validator excuses that stop alone, and rejects an earlier one.

**The tests.** `tests/area/model/test_trips.py`. One of them tries every commitment of random awkward units, and requires the
two solvers and the validator to agree on what is allowed and what it costs. `tests/adapter/test_egret.py` has an external
program. One case in `tests/area/model/test_rolling.py` had expected the early trip, and now expects the later one.

**The cost.** The file that an external program gets for a pglib-uc area has a new field, `trips_at`. A program that ignores it
finds no plan while such a trip lies ahead, where it used to get the wrong problem. The Egret example honours it.

**Not chosen.** Splitting the unit in two needs no new field, but pglib-uc's ramp also holds across a stop, so the first half
could not trip either.

**A second reader** saw the new tests fail at 5489f1a, read every use of a unit's shut-down limit in the solvers, and played the chains listed under [W1](w1-carried-state.md),
which have outages across rolls, also with the plain solver and `--bids-only`. Nothing was found. The changed case in `test_rolling.py` is as strict: it still fixes every period.
