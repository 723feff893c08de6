# W2203: a new file was compared with the plan before the adoption

**State:** fixed.

**Found by** an independent test of the core under faults.

**How it showed.** A cut-off area adopted a plan with its unit off at midnight. The new day's file that agreed was
rejected, and one with the unit at 300 MW was accepted without a word.

**Cause.** The check read the installed version's plan.

**Fix.** It reads the adopted plan and its tail, and a run's recorded opening where there is one.

**Test.** `TestAFileIsComparedWithWhatTheAreaReallyFollows`.
