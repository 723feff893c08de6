# B642: a very long scenario name raised `OSError`

**Found by** an independent test of the connectors.

**How it showed.** `Client.run` on a local cluster, with a name of 400 characters.

**Cause.** `Path.is_dir` raises for a name that the file system cannot have.

**Fix.** The study is taken to have no such folder, so the coordinator refuses the name as it does any unknown one.

**Test.** `test_a_scenario_whose_name_fits_no_folder_is_left_to_the_coordinator`.

**Cost.** None.
