# W230: a capacity that was never optimised became 0 MW

**Found by** an independent test of the connectors.

**How it showed.** An extendable wind farm was added after `optimize()`, and was published at 0 MW.

**Cause.** The whole network counted as solved, so the default `p_nom_opt` of 0 was taken.

**Fix.** Each extendable component must have been in the solved model, or have a result. A network that was read from a file has
no model, so there only a result below the component's minimum shows it.

**Test.** `test_a_capacity_that_was_added_after_the_optimisation_is_refused`.
