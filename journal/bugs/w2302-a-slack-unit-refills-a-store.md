# W2302: a neighbour's unit of last resort refilled a store

**Found by** an independent test of the method. **State:** fixed.

**How it showed.** A unit at 1,100, which the manual counts as shedding, gave 163 MWh for another area's final level.

**Cause.** Only the store's own area recognised such a unit. The steps knew only `shedding_price`.

**Fix.** One rule names the slack units. Their output asks for the steps and is capped like other shedding. A program's is held back by its exports. See [Load before levels](../load-before-levels.md).

**Test.** `test_nor_does_a_unit_of_last_resort_refill_a_neighbours_store`, with each kind of solver.
