# W3183: a PyPSA lake spills what it has room for

**Found by** an independent test of W2941's fix. **State:** fixed.

**How it shows.** A lake of 170 MWh with 130 MW of inflow was given room for 40,000. The update kept the old plan, and the next day opened
with 110 MWh for 1,240. The first plan had itself held the lake empty for nine hours.

**Cause.** [W2842](w2842-needless-spill.md) left PyPSA's spill to `spill_cost`, whose default is 0, and `standing._spills` passes over own
formats. PyPSA's own model may spill so too, but here the next day continues from that level.

**Fix.** Both solvers' plans have their levels raised as for a built-in store, and an old plan that would change by that does not stand. Set
levels and the end of a cycle stay. A unit with a `spill_cost` or a `marginal_cost_storage` is left as it was solved, since its cost would
change. So is one that counts towards a budget which more water could break.

**Test.** `test_an_update_keeps_the_water_for_which_a_pypsa_lake_now_has_room`.
`test_a_lake_spills_only_what_it_cannot_hold` has first plans.
