# W420: a run after a gap forgot what was followed

**Found by** an independent test of the core on real processes.

**How it showed.** A run that began after the horizon's end had a full lake, which the cut-off area had emptied.

**Cause.** A test for a missing tail also matched every gap.

**Fix.** Such a run is given the followed plan, or its tail if the area has followed that too. Its plan states `followed`, so that `check` accepts the other start.

**Test.** `TestARunAfterAGapIsGivenWhatWasFollowed`.
