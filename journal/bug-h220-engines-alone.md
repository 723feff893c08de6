# H220: engines with no quick area may never agree

**State:** open.

**Found by** an independent test of small studies.

**Cause.** Whole plans swing about their targets at any price, so the stopping test never passes. Beside a quick area pricing ends after 40 such calls.

**Tried.** To end it so among engines alone too, since [scouting](scouting.md) needs no quick area. A run whose engine changed its costs with every call was then published, which
`TestPlansThatNeverSettleAreNotPublished` forbids. It was undone.

**Test.** `test_two_engines_agree_within_a_hundred_calls` is expected to fail.
