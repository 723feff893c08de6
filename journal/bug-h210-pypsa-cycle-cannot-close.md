# H210: a cyclic store's closing level stopped every run

**Found by** an independent test of the connectors.

**How it showed.** A battery's charger tripped, or a reservoir's inflow fell from 20 to 19 MW. Every intraday run was told that no
agreement exists.

**Cause.** The level that the first run had chosen became a hard set point. Only a storage unit's own outage eased it.

**Fix.** Closing levels and stated set points [give way](final-levels.md) in both directions, on both routes. A cycle keeps its
aim, so it closes again after the repair.

**Test.** `test_a_cycle_gives_way_while_its_charger_is_out_and_keeps_its_aim` and `test_no_load_is_shed_to_close_a_cycle`.
