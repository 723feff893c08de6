# H606: an area's tampered answers made the fix stage panic

**State:** fixed.

**Found by** `make fuzz`, in `FuzzAnswers`. The same input panics at 3c8f91ec.

**How it showed.** `fixing.learn` was given a task without the terms of a fix, and indexed its empty targets. By reading, the coordinator recovers from a run's panic, so only that run was lost. It was not tried on a cluster.

**Cause.** An area set `plans_only` in an answer to the fix stage. That makes it an engine at once, but it gets a stand-in only when pricing next chooses them. A later attempt asks every engine for a plan,
and the answer went to the plan stage only if the area had a stand-in. So the question rested on one flag, and the reading of its answer on another.

**Fix.** The task alone says which stage reads an answer. Every plan is read by the plan stage, except a twin's probe. The first fix forgot that, which was [H634](h634-a-probe-taken-for-a-plan.md).

**Test.** `TestTamperedAnswersDoNotMakeFixingPanic`, which was an expected failure.

**Other stages.** With the first fix, `make fuzz` passed all its targets, at 60 s each on one worker. Ten minutes of random odd answers on small days, with failovers, showed no panic or hang either.

**Cost.** None is known.
