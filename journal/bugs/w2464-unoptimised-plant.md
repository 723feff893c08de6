# W2464: an unoptimised plant was written with 0 MW

**Found by** an independent test of the clients and connectors.

**How it showed.** An extendable plant that was added to a solved network from a file was accepted, with no capacity.

**Cause.** Such a network has no model, and a `p_nom_opt` of 0 was taken for a result.

**Fix.** A capacity of 0 counts only if the component is in the network's tables of results. PyPSA restores those for every component that the file has, if any of its kind has run.

**Test.** `test_a_capacity_that_was_added_after_the_optimisation_is_refused` and `test_one_that_was_optimised_to_nothing_is_not`.

**Limits.** If no store or link of a saved network has run, nothing shows that they were optimised, and `write_area` asks for `fix_optimal_capacities`. A plant that was added after the optimisation but before the network was saved is [W2844](w2844-plant-added-before-saving.md).
