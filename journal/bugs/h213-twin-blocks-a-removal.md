# H213: a twin blocked the removal of a unit

**Found by** an independent test of the connectors.

**How it showed.** `revise` was refused, because the twin's unit of that name had lost its bus.

**Cause.** A twin takes its units' buses from the area's file.

**Fix.** If it does, a unit that has no bus in either file is left out of the twin.

**Test.** `test_a_twin_loses_the_unit_whose_bus_the_area_has_removed`.
