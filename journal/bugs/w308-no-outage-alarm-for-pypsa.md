# W308: a PyPSA area's page never raised OUTAGE

**Found by** an independent test of the operator's tools. A running generator tripped, and the page had only OUTDATED.

**Cause.** The page looked for units in `thermal`, `renewable` and `storage`. A PyPSA plan has only `series`.

**Fix.** The page also checks the series of the four kinds of component that can have an outage. They are kept apart
from the units, whose sum is shown as generation: a link generates nothing.

**Tests.** In `tests/page/test_alarms.py`: `test_a_pypsa_generator_that_trips_is_an_outage_only_if_it_runs`.
