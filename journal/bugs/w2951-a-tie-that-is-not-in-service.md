# W2951: a CGMES tie that was not `inService` became the neighbour's fixed import

**State:** fixed.

**Found by** an independent test of imports.

**How it showed.** A node-breaker model had a tie out of service that no breaker disconnects. Its half was left out, and the
neighbour's became a fixed import of 200 MW from `outside`.

**Cause.** pypowsybl overlooks `inService`. The import corrected its network afterwards, and removed what no switch could open.

**Fix.** The files that pypowsybl reads have the terminals of such a branch or converter open. So it is out in the one way that
the library knows, and stays in the study as any open branch does.

**Test.** `test_a_tie_that_is_not_in_service_is_out_for_the_neighbour` in `tests/generate/test_import_refresh.py`.

**Cost.** One more pass over the steady state's file, if it has such equipment. A terminal whose state no file gives is still
handled the old way.
