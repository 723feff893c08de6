# H634: no run committed with a twin's own file beside an engine

**State:** fixed, before any release had it.

**Found by** an independent test of [H606's fix](h606-tampered-answers-make-fixing-panic.md), which had caused it.

**How it showed.** The engine was probed until the deadline, 134 times in a minute, and the run was refused.

**Cause.** That fix gave every answer to a `PlanTask` to the plan stage. A twin's probe is such a task too, so no probe was ever counted. The tests of twins, which would have shown it, had not been run.

**Fix.** A probe is read by the stage that asked for it. The method makes no third kind of `PlanTask`.

**Cost.** None is known.

**Test.** `TestAProbeIsReadByTheStageThatAskedForIt` failed first.
