# W384: a PyPSA unit called "peak load" counted as load shedding

**Found by** an independent test of the fix of H210, before any release had it.

**How it showed.** A plain roll missed a lake's set level of 4,000 MWh, to save the fuel of a unit at 90 a MWh.

**Cause.** The dearest generator counted as shedding if its name ended in "load", so a missing MWh cost only 81. "shed" and "voll"
did the same in any name, such as "engine shed".

**Fix.** Those words count only if the name has no others beside those of its bus. The carrier `load` counts too. A least cost
would not have done, since a peaking unit passes it in a small unit of money. The cost: shedding under any other name, such as
"dropped load", is known only by its price.

**Test.** `test_a_level_does_not_give_way_to_save_the_fuel_of_a_peaking_unit`.
