# L2704: `run --back-to` lost a plan that had been adopted before the roll

**State:** fixed.

**Found by** an independent test of the core under faults.

**How it showed.** A cut-off area adopted a plan that used its lake. The horizon was rolled by mistake, and the area
adopted again. The run that went back opened the lake full.

**Cause.** Only the last adoption under a vote was looked up or kept, and that was on the rolled horizon.

**Fix.** The last on each horizon is.

**Test.** `TestARunThatUndoesARollContinuesWhatWasAdoptedBeforeItAndNotSince`.
