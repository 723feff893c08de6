# H2466: `write_area` rejected a twin

**Found by** an independent test of the clients and connectors.

**How it showed.** `twin="relaxation"` raised "twin: is unknown".

**Cause.** Its check read the file with the keys that are taken out before any solver sees them.

**Fix.** The check leaves those out too.

**Test.** `test_a_twin_is_written`.
