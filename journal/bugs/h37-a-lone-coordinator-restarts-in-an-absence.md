# H37: a lone coordinator that restarts during an absence waits (open)

**Found by** an independent test of [standing votes](../standing-votes.md#a-third-reader).

**How it showed.** If every present area has a standing vote, nothing commits until the absent one returns.

**Cause.** Its disk may be an older copy, and only the absent area may know of later versions.

**Fix.** No rule can tell that history from a plain restart, as that entry shows for five options. Two more were examined. To skip 97 numbers keeps them unique, but the absent area may
follow other flows than the old disk has. To trust a gap of under 15 s in a present area's contact rests safety on timing, and the silence that makes an area absent now outlasts a leader.
It takes three replicas, or a new command by which a person vouches for the disk.

**Test.** `TestALoneCoordinatorThatRestartsDuringAnAbsenceGoesOn` is expected to fail.
