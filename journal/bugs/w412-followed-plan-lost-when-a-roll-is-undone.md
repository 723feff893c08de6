# W412: undoing a roll forgot what a cut-off area had followed

**Found by** reading the fixes to frozen plans, and confirmed in the simulator.

**How it showed.** An area followed a plan of its own while it was cut off. After a roll, a run with `--back-to` continued the published plan of the earlier version instead.

**Cause.** Only a run that continued the latest version looked for such a plan, and the next vote in person deleted it.

**Fix.** The area keeps the last plan that it followed under each of its last 16 votes that had one. A run that goes back continues that of its version's vote.

**Test.** `TestARunThatUndoesARollContinuesWhatACutOffAreaHadFollowed`.

Chain 70010 then failed, because the judge expected the published past. The judge was wrong: by the manual, the area that kept following that version followed the plan that its gateway had in force.
