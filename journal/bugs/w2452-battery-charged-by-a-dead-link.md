# W2452: a PyPSA battery was charged by a link that was out

**State:** fixed.

**Found by** an independent test of the PyPSA adapter.

**How it showed.** A late outage of a battery's charger left the battery full, and the next version sold 100 MWh that
were never stored.

**Cause.** Only an outage of the store's own name corrected its level.

**Fix.** Off the grid, the stores of a bus lack what a link that was out was to bring, and keep what it was to take.
Such links' plans are kept as units' are.

**Test.** `test_a_pypsa_store_has_not_had_what_a_link_that_was_out_was_to_carry`.

**Limit.** Only the link's two ends are corrected, and not the stores behind further links.
