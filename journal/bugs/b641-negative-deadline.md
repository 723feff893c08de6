# B641: a negative deadline gave an unknown outcome

**Found by** an independent test of the connectors.

**How it showed.** `Client.run` with a deadline of -100 s raised `UnavailableError`, and asked for the run to be submitted again.

**Cause.** The client waits no longer than the deadline and a grace, which left no time to hear the coordinator's refusal.

**Fix.** The client refuses a deadline that is not positive.

**Test.** `test_a_deadline_that_has_passed`.

**Cost.** None.
