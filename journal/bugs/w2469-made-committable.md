# W2469: an idle PyPSA plant that was made committable was forced to run

**Found by** an independent test of the clients and connectors.

**How it showed.** It counted as having run for three hours, and gave its minimum for the rest of its minimum time.

**Cause.** A generator that is not committable is counted as on, whatever it gives.

**Fix.** The counter stays as it is. For periods without a status, a run counts the generator as on if it gave power, which also serves stored plans.

**Test.** `test_a_plant_that_is_made_committable_has_run_if_it_gave_power`, and the random patches of `test_pypsa_patches.py`.
