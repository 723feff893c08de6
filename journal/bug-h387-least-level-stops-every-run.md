# H387: a final level that is written as `e_min_pu` does not give way

**Found by** an independent test of the fix of H210.

**How it showed.** After a trip of a PyPSA battery's charger every run was refused, although gas alone could serve the load.

**Cause.** Only set levels and cycles give way. `e_min_pu` is a hard bound in both routes and in the check.

**Fix.** None yet. `e_min_pu` is also the store's physical floor, which no price should buy. A fix must tell that floor from an aim,
even when only the last period is open.

**Test.** `test_a_least_final_level_gives_way_while_the_charger_is_out`, which is expected to fail.
