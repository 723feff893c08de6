# H606: an area's tampered answers can make the fix stage panic

**State:** open.

**Found by** `make fuzz`, in `FuzzAnswers`. The same input panics at 3c8f91ec.

**How it showed.** `fixing.learn` was given a task without the terms of a fix, and indexed its empty targets. By reading, the coordinator recovers from a run's panic, so only that run is lost. It was not tried on a cluster.

**Cause.** How that task reached the stage has not been traced.

**Fix.** None has been tried.

**Test.** `TestTamperedAnswersDoNotMakeFixingPanic` is expected to fail.
