# W2502: `check` condemned a version whose load shares were rounded

**Found by** an independent test of meshed grids. **State:** fixed.

**How it showed.** Three shares of 0.3331 of 20,000 MW left 14 MW, and the ties' physical flows seemed wrong by that.

**Cause.** The solver gave the remainder to the area's first bus. The validator left it to the slack bus, which in the joined network is another area's.

**Fix.** `Network.exact_shares` is the one rule, for both.

**Test.** `test_an_areas_first_bus_takes_up_the_rounding_of_its_shares` in `tests/cluster/test_checking_meshed_grids.py`.
