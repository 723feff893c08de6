# S2554: Readiness showed other operators whether it was the file or the ties

**State:** fixed.

**Found by** an independent test of who may see and do what.

**How it showed.** Only an unfit file's obstacle named a run.

**Cause.** `FindingsFor` changed the cause and the text, but left the run and the number of findings.

**Fix.** Another area has one finding, with no run if it would stop a run now. If it would stop only a later slot, the
finding names that slot. Only a file can do that, but without the slot an operator would be told either that a sound run
will fail, or nothing of a slot that will.

**Test.** `TestOtherAreasCannotTellWhyAnAreaWouldStopARun`.

**Cost.** None.
