# W416: a run that spanned a cut forgot what was followed

**Found by** an independent test of the core on real processes.

**How it showed.** An area joined a run, was cut off, and followed a new plan in a period that the run keeps. The run committed without that, and a store was spent twice.

**Cause.** The followed plan was read only when the run was joined.

**Fix.** The vote reads it again. If a kept or dropped period differs, one write gives the run the true past and drops its results, and the run negotiates again.
It costs an area with a standing vote five to seven more reads in each vote.

**Test.** `TestARunThatSpansACutContinuesWhatWasFollowedMeanwhile`.
