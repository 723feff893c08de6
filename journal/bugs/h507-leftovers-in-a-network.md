# H507: `write_area` refused two networks that it could have written

**Found by** an independent test of the clients and connectors.

**How it showed.** After a link with three ends had been removed, every other link was refused for its `efficiency2`. So was a storage unit with infinite `max_hours`.

**Cause.** PyPSA keeps the columns of a third end for all links. And only capacities in MW or MWh were made finite.

**Fix.** The attributes of an end that no active link has are left out. Infinite hours are written as 1e8 MWh.

**Test.** Two more cases of `test_the_cost_is_pypsas_own`.
