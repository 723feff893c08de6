# KH9: shared limits beside a slow area can miss the deadline

**State:** open. [Scouting](scouting.md) does not mend it. It has not been traced, and no other fix was tried.

**Test.** `TestWholeUnitsAgreeWithinAFlowBasedDomainBesideASlowArea` is expected to fail.
