# H220: engines with no quick area might never agree

**State:** fixed by [branch and price](../branch-and-price.md). What follows is from before that. Pricing ends, and rehearsals agree. On a cluster the original case was still confirming at its deadline of two minutes in five runs of seven,
two of three of them at 3c8f91ec. Its earlier pass was chance. `test_two_engines_agree_on_a_cluster` is expected to fail.

**Why the rehearsal passes.** It gives each side branch a worker of its own, and its agreement comes from the fifth of six attempts that run side by side. A cluster has one worker an area by default, so only the main branch's attempts are made, one after another.
The first attempt fails in both, and the search after it is a matter of luck. At 0.5 s a call and a deadline of 120 s:

| Where | Branches that are answered | Result |
|---|---|---|
| Rehearsal | All six | Agreed after 45 s |
| Rehearsal | The main one; or that and one more | Refused in both |
| Cluster, `--workers 1` | The main one | One of three committed, after 48 s |
| Cluster, `--workers 6` | Not traced | Three of three committed, after 46 to 55 s |

So the cluster test's 50 s are tight even when the search is lucky. No fix was made. The main branch only ever [consults](../when-to-stop.md), but the rehearsal's second branch has the engines plan again, and did not help. So to alternate the two is unlikely to.

**Found by** an independent test of small studies.

**Cause.** Whole plans swing about their targets at any price, so the stopping test never passes. Only beside a quick area did pricing end after 40 such calls.

**Tried.** To end it so among engines alone too, since [scouting](../scouting.md) needs no quick area. A run whose engine changed its costs with every call was then published, which
`TestPlansThatNeverSettleAreNotPublished` forbids.

**Fix.** It now ends so if every engine's plans fit one set of costs. Two plans do if the engine could not gain by exchanging them, which the terms alone show.
It takes three such pairs, and three more for each that does not fit. Three in a row were not enough: the changing engine had those after 255 calls.

**Test.** `test_two_engines_agree_within_a_hundred_calls`, which was an expected failure.

**Cost.** Of 61 unseen tiny studies of engines alone, one changed. It agreed after 22 s instead of 30, and its first agreement was 0.8% too dear instead of 0.1%. So the evidence beyond the test's study is thin.
