# W2890: a stated baseline ignores the loop law

**State:** open.

**Found by** an independent test of a pilot, as a lead.

**How it shows.** A tie's limit holds back an area's internal transfer, since a part of that takes the loop. Against the
published flows the gain is 0. Against 99% of them it is far below 0, because the baseline sends more over its own lines.

**Cause.** The ties' flows are fixed, but the market flows are free.

**Why it is open.** The law joins the area's dispatch to its neighbours', whose baselines it does not know. To hold the
market flows at the published ones is right near the published flows. But a commercial schedule is no physical flow, and
far from them that would charge the baseline for an arbitrary redispatch, and swell the gain.

**Test.** `test_flows_near_the_published_ones_give_a_gain_near_zero_in_a_loop` is expected to fail.
