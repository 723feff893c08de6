# W301: a PyPSA outage by time was ignored in a study without times

**Found by** an independent test of the connectors.

**How it showed.** The network had dated snapshots and the grid had no `start`. The outage was confirmed, and the unit ran through
it.

**Cause.** The adapter took a time never to come in such a run. A pglib-uc file goes by its own `start`.

**Fix.** So does the adapter.

**Test.** `test_an_outage_by_time_goes_by_the_files_start_in_a_run_without_times`.
