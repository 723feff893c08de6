# W2453: a second run drained a PyPSA store that had been made cyclic

**Found by** an independent test of the clients and connectors.

**How it showed.** The repeated run, and the next day, closed the cycle at 0 MWh and not 100.

**Cause.** The first such run adds the cycle's counter, with zeros for the kept periods. The next took that zero for the closing level.

**Fix.** A plan notes in which periods a store was not cyclic, and a cycle that follows one begins at the published level. We mark those and not the cyclic ones, because stored plans have true closing levels of 0 and no marks.

**Test.** `test_a_store_that_is_made_cyclic_keeps_its_closing_level`, and the random patches of `test_pypsa_patches.py`.

**Still open,** as W2843: the fault remains if the last kept period was planned by an earlier release.
