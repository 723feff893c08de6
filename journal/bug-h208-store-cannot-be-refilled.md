# H208: a store that could not be refilled stopped every run

**Found by** an independent test of published answers.

**How it showed.** After a trip an area could serve its load, but not pump as planned. The run was refused for all. With a
shedding price it shed 200 MWh in order to pump.

**Cause.** The final level was eased only by the store's own powers, and was otherwise a hard bound.

**Fix.** In a run that continues a version, [missing it has a price](final-levels.md).

**Test.** `tests/negotiation/test_final_levels.py`.
