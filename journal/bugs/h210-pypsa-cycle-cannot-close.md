# H210: a store's closing level stopped every run

**Found by** an independent test of the connectors.

**How it showed.** A battery's charger tripped, or a reservoir's inflow fell from 20 to 19 MW. Every intraday run was told that no agreement exists.

**Cause.** The level that the first run had chosen became a hard set point. In a model file, every final level was hard.

**Fix.** PyPSA's closing levels and set points [give way](../final-levels.md) in both directions, on both routes. A cycle keeps its aim, so it closes again after the repair.
In a model file, a declared store's limit gives way if it is tighter than those of the periods on either side. The rows from the exports to its balance show its unit, and so its price.

**Test.** `test_a_cycle_gives_way_while_its_charger_is_out_and_keeps_its_aim`, `test_no_load_is_shed_to_close_a_cycle`, and `test_model_levels.py`, whose first case was an expected failure.

**Cost and limits.** A model's final level stays hard if no such rows show its unit, or if it has a running sum or two series in place of one balance.
A model's cycle that could not close aims for its new opening level on the next day.
