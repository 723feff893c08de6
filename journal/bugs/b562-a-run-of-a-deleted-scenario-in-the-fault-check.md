# B562: the fault check blamed a right rejection

**State:** closed. The check was wrong, and the product is unchanged.

**Found by** `make faults-absent-day` at 5f54c27c, as a breach of *one outcome* and *honest errors*.

**How it showed.** A run was rejected, since its scenario "is unknown". That scenario's deletion had been acknowledged two seconds earlier.

**Cause.** Where holds are allowed, half of the harness's runs repeat the latest version's scenario. In a day with events that can be one which another client deletes.
The promise *deleted* requires the rejection, but the other two assumed that the harness never asks for such a run.

**Fix.** They accept a rejection that calls the run's own scenario unknown, if its deletion had been asked for and that key has no run. The workload is unchanged.
A first form covered only the API's submission. The next run, at 737fab93, met the same rejection at the command line, and in clients that go on to follow a run without an id, which broke *durable*. Those are now covered too.

**Cost.** If a first attempt started a run but got no reply, and its repeat was wrongly rejected, the check would not notice unless that run committed.

**Test.** Six cases in `TestDoctoredEventsBreakExactlyTheirPromises`.
