# W339: a new PyPSA unit skipped its start

**Found by** an independent test of the connectors.

**How it showed.** A unit that was added during the day went from 0 to 260 MW, with a start-up limit of 90.

**Cause.** The file's state before period 0, which by default is on, was taken for the state before the first open period.

**Fix.** A generator that earlier plans of the network lack starts from off, as the manual says.

**Test.** `test_a_unit_that_is_added_starts_from_off`.
