# H533: a lake's outage is refused if its river has a set point, or its turbine is behind a tunnel

**State.** Fixed for set points. Open for a turbine behind a tunnel.

**Found by** an independent test of the fix of [H504](bug-h504-a-lake-that-is-out.md).

**How it showed.** A PyPSA lake was recorded as out while its river gave 130 MW and its turbine took 100. The run was refused, with the word that no agreement exists.

**Cause.** The inflow that a store must take came from the ranges of the generators and links at its bus. That ignores a `p_set`, and any narrower link further on.

**Fix.** A set point replaces the range, for generators and links alike. The same sum says which levels a store can reach, so that heeds set points too.

**Open.** A tunnel still counts with its whole capacity. The true figure is a least flow through all the links off the grid, with their losses and other stores. That has not been tried.

**Tests.** `test_a_lake_that_is_out_keeps_what_set_points_force_on_it`, which failed before, and `test_a_lake_that_is_out_keeps_what_a_turbine_behind_a_tunnel_cannot_take`, which is expected to fail.
