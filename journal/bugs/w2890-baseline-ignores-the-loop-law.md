# W2890: a stated baseline ignored the loop law

**Found by** an independent test of a pilot, as a lead.

**How it showed.** A tie's limit holds back an area's internal transfer, since a part of that takes the loop. Against the
published flows the gain was 0. Against 99% of them it was far below 0, because the baseline sent more over its own lines.

**Cause.** The ties' flows were fixed, but the market flows were free.

| Option | |
|---|---|
| Impose the law | It joins the area's dispatch to its neighbours', whose baselines it does not know. |
| Hold the market flows at the published ones | That is right near the published flows. But a commercial schedule is no physical flow, and far from them it would charge an arbitrary redispatch. |
| Charge the baseline afterwards for its other loop flows | It would pay for flows that it could have avoided cheaply, which swells the gain. |
| **Plan it at the run's prices of the market flows, and charge it so** | Chosen. That is how its exports are valued, too. |

**Fix.** The plan has those prices, in `x-joint_multipliers`. Where no loop is congested they are 0, and nothing changes. The charge is for the
change in the buses' injections with the ties', since the end prices already have what an export does to the market flows. A period whose loop flows
differ and that has no prices is listed apart.

**Test.** `test_flows_near_the_published_ones_give_a_gain_near_zero_in_a_loop`, in both formats. Its bound was 2% of the cost, and is now 0.1%.

**Limit.** Far from the published flows, the neighbours' true cost of the loop flows can be higher than those prices say.
