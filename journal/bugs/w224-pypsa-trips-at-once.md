# W224: a booked outage tripped a PyPSA unit at once

**Found by** an independent test of the connectors.

**How it showed.** An outage from period 8 began within the minimum up time. The run from period 2 had the unit off from period 2.

**Cause.** The adapter had its own copy of the rules for outages, and could express a trip only as a change of the initial state.
That also counted one period of rest too many.

**Fix.** `area/model/outage_rules.py` has the rules for every format. The adapter says only whether PyPSA's ramps allow a stop.
The translation, PyPSA's own model and the check each apply the resulting course. A generator that is not committable, or a link,
now ramps down too if there is time. A trip pays the `shut_down_cost`.

**Test.** `test_a_unit_that_cannot_stop_in_time_runs_until_its_outage`, and `tests/adapter/test_same_in_every_format.py`.

That second test was also run on 200 unseen seeds, 168 of them with PyPSA's own model too. In five, pglib-uc was dearer than PyPSA.
The built-in solver had left reserve on a unit although none was needed, and in the next run that counted against its shut-down
limit. With that reserve taken out, all 200 agree. The solver still leaves such reserve in its plans.
