# W448: a lake was drained below its final level to save ordinary gas

**Found by** an independent test of the fix of H210, before any release had it.

**How it showed.** With unchanged files, an intraday run ended it at 180 for 3,000.

**Cause.** A missing unit was priced by the store's worst outlet, and without the plants below it.

**Fix.** The best outlet counts, with the lakes and plants downstream.

**Test.** `test_a_lake_is_worth_what_the_plants_below_it_make_too` and `test_a_poor_second_outlet_does_not_make_a_final_level_cheap`. The fault was seen on a real cluster, whose case now passes.

**Cost and limits.** While only a poor outlet is in service, load may be shed before the level gives way.
