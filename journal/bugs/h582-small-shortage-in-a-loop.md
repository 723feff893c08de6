# H582: a small shortage behind ramps in a loop is refused only at the deadline

**Found by** an independent test of ramps, shared limits and reactances. **State:** open.

**How it showed.** Two infeasible studies of four areas ran to deadlines of 25 and 30 s on a cluster, and no ties or periods were named (P38).
A central LP finds them 4.7 and 2.9 MW short. Nothing was published. A longer deadline does not help: in a rehearsal at 1 s a call, the first used all of the default 900 s.
The second was stopped after at least 19 failed certificates with the same sum.

**Cause.** The two differ.

- The first never leaves pricing. Its prices stop at 89,500, just under the 3,000 typical prices at which an area takes a shortfall, so the direction gets no sharper.
  Twelve certificates sum to between -1.4 and -2.9 MW, where a proof needs 0.01. Probably the ordinary prices blur it: they are about 1% of the direction, and a period with a large toll keeps them all.
- The second passes the stopping test in round 32, with a mismatch of 1 MW. Each attempt then fails in confirming, where `unbalancedZones` guesses a direction that sums to -222 MW. Why that guess is wrong was not traced.

**Fix.** None. To take all the prices as the direction made the first study's sum worse, at -37 MW. A sharper direction needs a change to the method, and trials on unseen seeds.

**Test.** `test_a_shortage_behind_ramps_in_a_loop_is_proved` has the first study. It passes with 60 MW lacking, and is expected to fail with 4.75 MW.
A like ring with equal reactances, equal costs and no shared limits got its proof with 5 MW lacking.
