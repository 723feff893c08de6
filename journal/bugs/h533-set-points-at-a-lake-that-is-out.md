# H533: a lake's outage is refused if its river has a set point, or its turbine is behind a tunnel

**State.** Fixed for set points, a turbine behind a tunnel, and lakes in a row that are out together. Open where links off the grid form a loop, or a small pond lies below.

**Found by** an independent test of the fix of [H504](h504-a-lake-that-is-out.md).

**How it showed.** A PyPSA lake was recorded as out while its river gave 130 MW and its turbine took 100. The run was refused, with the word that no agreement exists.

**Cause.** The inflow that a store must take came from the ranges of the generators and links at its bus. That ignores a `p_set`, and any narrower link further on.

**Fix.** A set point replaces the range, for generators and links alike. The same sum says which levels a store can reach, so that heeds set points too.

A link's range is narrowed to what its other bus can balance, and so on through all buses without a store or a line. On 3,516 feasible random networks the forced inflow never exceeded the least one by a linear program, nor fell below the former figure. It was exact on all 2,044 without a loop. So a run that was feasible keeps its figure.

An independent test of that fix showed that a second store behind the tunnel hid the turbine, even if it was out too. Stores are now idled one by one, and a store with a set point counts with that. Of two lakes, the later in the file keeps the surplus.

**Open.** Each bus narrows one link only. So parallel tunnels can still get a run refused. So can a small pond in service (`test_a_lake_that_is_out_keeps_what_a_small_pond_below_it_cannot_take`): what it can take depends on its level, which no limit by period expresses.

**Tests.** `test_a_lake_that_is_out_keeps_what_set_points_force_on_it` and `test_a_lake_that_is_out_keeps_what_a_turbine_behind_a_tunnel_cannot_take` failed first, as did `test_two_lakes_in_a_row_that_are_out_keep_what_their_turbine_cannot_take`. `test_a_lake_that_is_out_keeps_what_a_turbine_behind_parallel_tunnels_cannot_take` is expected to fail. The cost in time was not measured.
