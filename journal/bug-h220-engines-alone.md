# H220: engines with no quick area might never agree

**State:** partly open. Pricing ends, and rehearsals agree. On a cluster the original case was still confirming at its deadline of two minutes in five runs of seven,
two of three of them at 3c8f91ec. Its earlier pass was chance. That has not been traced, and `test_two_engines_agree_on_a_cluster` is expected to fail.

**Found by** an independent test of small studies.

**Cause.** Whole plans swing about their targets at any price, so the stopping test never passes. Only beside a quick area did pricing end after 40 such calls.

**Tried.** To end it so among engines alone too, since [scouting](scouting.md) needs no quick area. A run whose engine changed its costs with every call was then published, which
`TestPlansThatNeverSettleAreNotPublished` forbids.

**Fix.** It now ends so if every engine's plans fit one set of costs. Two plans do if the engine could not gain by exchanging them, which the terms alone show.
It takes three such pairs, and three more for each that does not fit. Three in a row were not enough: the changing engine had those after 255 calls.

**Test.** `test_two_engines_agree_within_a_hundred_calls`, which was an expected failure.

**Cost.** Of 61 unseen tiny studies of engines alone, one changed. It agreed after 22 s instead of 30, and its first agreement was 0.8% too dear instead of 0.1%. So the evidence beyond the test's study is thin.
