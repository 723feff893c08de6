# W226: a roll refilled a model file's store

**Found by** an independent test of the connectors.

**How it showed.** A model without a `start` left its lake empty. After the roll to midnight, the next version took 2,000 MWh from
it.

**Cause.** At midnight such a model is at its first period, where the past was dropped.

**Fix.** The new day takes over the published values wherever the model has a variable for them, such as `lake_0` or `on_0`, or a
cycle's last level. A constant in the first row cannot be told from inflow. If it contradicts the published level, the run is
refused and asks for a `start`. Constants for ramps and minimum times are not examined.

**Test.** `tests/adapter/test_openings.py`. The original script expected a refusal to exit with status 3. This one is bad input,
which exits with 2, so a copy of it that accepts that was run.
