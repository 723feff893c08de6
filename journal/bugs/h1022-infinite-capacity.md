# H1022: an infinite PyPSA capacity was too small for a patch

**Found by** an independent test of PyPSA areas.

**How it showed.** A patch that filled an infinite store with 1e9 MWh had the run refused.

**Cause.** `write_area` chose a finite capacity from the numbers that it saw, and overwrote the shares of it.

**Fix.** It writes 1e15, the largest number that a file can have, and each run chooses a capacity from its own numbers and the published levels. The text `"inf"` would have been plainer, but the gateway reads capacities as numbers.

**Test.** `test_an_infinite_store_has_room_for_what_a_patch_adds`, and `test_pypsa_patches.py`, which applies random patches to the file and to the network, and compares the cost with PyPSA's own before and after a roll.
