# W2457: derating a PyPSA line lifted its angle limit

**Found by** an independent test of the clients and connectors.

**How it showed.** The manual's patch of `s_max_pu` raised a flow from 200 MW to 250.

**Cause.** `write_area` folded `v_ang_max` into `s_max_pu`, which the patch replaced. It folded `tap_ratio` into `x` likewise.

**Fix.** The file has both attributes, and each run derives the rating and the reactance. A file that an earlier release wrote has lost them, and must be written again.

**Test.** `test_pypsa_patches.py`, which applies random patches to the file and to the network, and compares the cost with PyPSA's own before and after a roll.
