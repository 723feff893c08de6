# W2451: a budget that a patch added to a PyPSA area was ignored

**Found by** an independent test of the clients and connectors.

**How it showed.** Under a CO2 budget of 300 t the version emitted 1,040.

**Cause.** `write_area` left out carriers and efficiencies unless the network had a global constraint, so the budget counted nothing.

**Fix.** They are always written, with the carriers' numeric attributes. An efficiency must be positive only where a budget counts it, so every network that could be written still can. A file that an earlier release wrote has no carriers, so a budget that counts nothing in it is rejected.

**Test.** `test_pypsa_patches.py`, which applies random patches to the file and to the network, and compares the cost with PyPSA's own before and after a roll.
