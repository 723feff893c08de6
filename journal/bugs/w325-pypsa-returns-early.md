# W325: a tripped PyPSA unit returned one period early

**Found by** an independent test of the connectors.

**How it showed.** With a minimum down time of 4, a unit that tripped in the first open period was off for 3.

**Cause.** The trip was written as having been off for one period already.

**Fix.** [The common rules](w224-pypsa-trips-at-once.md) count the rest from the trip.

**Test.** `test_a_unit_without_a_minimum_is_off_and_keeps_its_minimum_down_time`, from period 2.
