# W2844: a plant that was added just before a network was saved was written with 0 MW

**Found by** the fix of [W2464](w2464-unoptimised-plant.md), as what it left.

**How it showed.** An extendable plant of 300 MW was added to an optimised network, which was then saved and read. `write_area` gave it no capacity.

**Cause.** PyPSA restores zeros as its results, just as for a plant that was optimised to nothing.

**Fix.** Only the operator knows which it is. If a saved network's plant has a size of its own and an optimum of 0, `write_area` names it, and asks for
`fix_optimal_capacities`. One without a size has 0 MW either way, as most candidates of an expansion do, and is written as before.

We did not judge it by the saved prices, since budgets and ramps can keep a plant from being built that those would pay for.

**Test.** `test_a_capacity_that_was_added_before_the_network_was_saved_is_refused`.

**Cost.** A saved network in which the optimisation has closed a plant needs that one call.
