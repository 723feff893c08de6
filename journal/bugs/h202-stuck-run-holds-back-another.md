# H202: a run that waited for a dead area held back the next

**Found by** an independent test of the core on real processes.

**How it showed.** A run with `--allow-hold` agreed in two rounds, and then waited until an earlier run without that option was refused.

**Cause.** A run spares an earlier one that is still hopeful, and hope was measured in rounds alone.

**Fix.** A run that awaits an area which is down, and will not go on without it, is not hopeful.

**Tests.** `TestARunThatWaitsForADeadAreaHoldsBackNoOther`.
