# H599: a run was refused if a lake and a pond with a set point were both out

**Found by** an independent test of W590's fix, which caused it.

**How it showed.** The pond had room for 25 MWh, and was made to keep all 90 that the turbine could not take, if the lake came first in the file.

**Cause.** An outage cleared the pond's set point, and a store without one counts as able to take anything, which is what is left of H533.

**Fix.** An outage takes a stated set point to 0.

**Test.** `test_a_lake_that_is_out_keeps_the_water_that_a_pond_was_set_to_pass_on`. The original case commits.

**Cost.** In the mirror case, a full lake above a large basin with a set point, the run is refused as it was before H533's fix. `test_a_full_lake_that_is_out_passes_its_water_to_a_basin_that_is_out_too` is expected to fail.
