# H9: a quick engine was asked for one impossible flow until the deadline

**State:** fixed.

**How it showed.** A slow area's plan imported a little more than the engine's area could export, and the engine was called thousands of times.

**Cause.** The flows follow a pinned area for eight rounds after its call. Any call to an area with a stand-in began that count again, and a quick engine has one.

**Fix.** Only a call to a pinned area does.

**Test.** `TestTheFlowsLeaveASlowAreasPlanThatAQuickEngineCannotMeet`.

**Cost.** None is known.

**A second reader** made no attack of its own on this fix. Random studies with a slow area and engines are counted in the file of H19.
