# S204: versions committed on an expelled area's vote

**Found by** an independent test of the core on real processes.

**How it showed.** After `party expel`, a run with `--allow-hold` committed with that area absent.

**Cause.** Nothing compared a vote's area with those that are admitted.

**Fix.** No run counts such a vote. The leader also records a revocation, so that a new admission does not revive it.

**Tests.** `TestAnExpelledAreasVoteEndsForGood`.
