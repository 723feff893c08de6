# H9: a quick engine was asked for one impossible flow until the deadline

**State:** fixed.

**How it showed.** A slow area's plan imported a little more than the engine's area could export, and the engine was called thousands of times.

**Cause.** The flows follow a pinned area for eight rounds after its call. Any call to an area with a stand-in began that count again, and a quick engine has one.

**Fix.** Only a call to a pinned area does.

**Test.** `TestTheFlowsLeaveASlowAreasPlanThatAQuickEngineCannotMeet`.

**Cost.** None is known.

**A second reader** rehearsed 14 variants, with two or three areas, one or two slow ones at 4 to 40 s, one or two engines, and limits on the engine's imports as well as its exports. All committed, at most
0.3% too dear, the slowest after 834 s. Random studies with a slow area and engines are counted in the file of H19.
