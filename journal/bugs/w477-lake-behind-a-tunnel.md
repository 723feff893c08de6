# W477: a lake whose plant is behind a tunnel was drained to save gas

**Found by** an independent test of the fix of W448, before any release had it.

**How it showed.** With unchanged files, an intraday run ended it at 40 for 3,000.

**Cause.** The search for a PyPSA store's best outlet stopped at the fewest links.

**Fix.** It finds the best way to the grid, of any length.

**Test.** `test_a_plant_behind_a_tunnel_keeps_its_lake_from_being_drained`, seen to fail before.

**Cost and limits.** As before, links count only from `bus0` to `bus1`. Speed was not measured.
