# W3183: a PyPSA lake spills what it has room for

**Found by** an independent test of W2941's fix. **State:** open.

**How it shows.** A lake of 170 MWh with 130 MW of inflow was given room for 40,000. The update kept the old plan, and the next day opened
with 110 MWh for 1,240. The first plan had itself held the lake empty for nine hours.

**Cause.** [W2842](w2842-needless-spill.md) left PyPSA's spill to `spill_cost`, whose default is 0, and `standing._spills` passes over own
formats. PyPSA's own model may spill so too, but here the next day continues from that level.

**Likely fix.** Raise a storage unit's levels as for a built-in store, unless a budget or a set level counts them.

**Test.** `test_an_update_keeps_the_water_for_which_a_pypsa_lake_now_has_room`.
