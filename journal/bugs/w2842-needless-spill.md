# W2842: a built-in lake spilled although it had room

**Found by** the comparison of model files with the built-in format, on fresh seeds.

**How it showed.** A lake of 40,000 MWh held 48, and its plan spilled 27. The next day opened without that water.

**Cause.** Spill is free, and while the turbine is full, water above the final level is worth nothing within the horizon. Both solvers then returned the lowest level.

**Fix.** As a plan is assembled, its levels are raised to what the store can hold with the planned powers. The powers and the cost stay as they are. A tiny value on water would have shown in prices and bounds. A program's plan is published as it made it, and PyPSA networks were left to `spill_cost` until [W3183](w3183-a-pypsa-lake-spills.md).

**Test.** `test_a_reservoir_spills_only_what_it_cannot_hold`.
