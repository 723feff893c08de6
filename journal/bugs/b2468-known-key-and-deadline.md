# B2468: a known key was rejected for its deadline

**Found by** an independent test of the clients and connectors.

**How it showed.** A program that had lost its answer asked again with the key alone, or with a deadline that had passed. It was told that the input was bad, although the run had committed.

**Cause.** The coordinator and the Python client both checked the deadline before the key.

**Fix.** Whenever a request with a key fails, the coordinator looks for that key's run. The client leaves the deadline of such a request to the coordinator.

**Test.** `TestAKeyGetsItsRunWhateverTheDeadline`.
