# W227: a PyPSA unit without a minimum stayed on through its outage

**Found by** an independent test of the connectors.

**How it showed.** Its status was 1 throughout. It came back after one period, without its minimum down time or a start.

**Cause.** The adapter forced a unit off by putting its maximum below its minimum, and both were 0.

**Fix.** The status itself is bounded, by [the common rules](w224-pypsa-trips-at-once.md).

**Test.** `test_a_unit_without_a_minimum_is_off_and_keeps_its_minimum_down_time`.
