# H387: a final level that was written as `e_min_pu` did not give way

**Found by** an independent test of the fix of H210.

**How it showed.** After a trip of a PyPSA battery's charger every run was refused, although gas alone could serve the load.

**Cause.** Only set levels and cycles gave way. `e_min_pu` is also the store's physical floor, which no price should buy.

**Fix.** A value above both of its neighbours in the file's whole series is an aim, and the higher neighbour is the floor. The floor gives way only as far as the store's links cannot reach it, by the rule for built-in stores.

**Test.** `test_a_least_final_level_gives_way_while_the_charger_is_out`. It was an expected failure until this fix.

**Cost and limits.** A raised floor of two or more periods is no aim, just as `minimum_mwh` is none.
