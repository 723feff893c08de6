# W305: `write_area` dropped the times of a series

**Found by** an independent test of the connectors.

**How it showed.** A forecast began three hours before the snapshots. Its peak was served three hours late.

**Cause.** Series were copied by position. PyPSA selects them by label.

**Fix.** They are selected by the snapshots. A missing hour is a missing number.

**Test.** `test_the_cost_is_pypsas_own`.
