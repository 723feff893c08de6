# B562: the fault check blamed a right rejection

**State:** closed. The check was wrong, and the product is unchanged.

**Found by** `make faults-absent-day` at 5f54c27c, as a breach of *one outcome* and *honest errors*.

**How it showed.** A run was rejected, since its scenario "is unknown". That scenario's deletion had been acknowledged two seconds earlier.

**Cause.** Where holds are allowed, half of the harness's runs repeat the latest version's scenario. In a day with events that can be one which another client deletes.
The promise *deleted* requires the rejection, but the other two assumed that the harness never asks for such a run.

**Fix.** They accept a rejection that calls the run's own scenario unknown, if its deletion had been asked for and that key has no run. The workload is unchanged.

**Test.** Four cases in `TestDoctoredEventsBreakExactlyTheirPromises`.
