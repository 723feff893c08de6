# W2453: a second run drained a PyPSA store that had been made cyclic

**Found by** an independent test of the clients and connectors.

**How it showed.** The repeated run, and the next day, closed the cycle at 0 MWh and not 100.

**Cause.** The first such run adds the cycle's counter, with zeros for the kept periods. The next took that zero for the closing level.

**Fix.** A plan marks the periods in which a store was cyclic, and a cycle that follows an unmarked one begins at the published level. The first fix marked the others, which left [W2843](w2843-cyclic-after-an-upgrade.md) and caused [W3100](w3100-old-plans-with-a-store-invalid.md).

**Test.** `test_a_store_that_is_made_cyclic_keeps_its_closing_level`, and the random patches of `test_pypsa_patches.py`.
