# B57: an end's first step can pass a tie's ramp limit by 0.25 MW

**State:** open, as [a stated allowance](../no-invented-input.md#an-ends-first-step-b57). `test_an_ends_first_step_keeps_a_ramp_of_a_tenth_of_a_mw` is expected to fail. One of its two cases has no fix. An attempt at the other had feasible runs refused, and was not kept.

**How it showed.** A reader compared the documents with those of 5489f1a. The fix of [W1](w1-carried-state.md) had added an exception to the promise that every plan keeps every ramp limit to 0.005 MW (P32, P35).
In a rehearsal, an end whose last kept flow was 100.2 MW, where 100 had been published, then stepped by 50.2 MW against a ramp limit of 50, and by 0.2 MW against one of 0.1.

**Cause.** An end's own flow in the last kept period may be 0.25 MW from the published one, and is never changed (P34). `ramp_start.py` starts its ramp from a nearer flow in two cases:

1. The schedule needs the whole ramp to come down to a limit, and the end is a little above it.
2. The ramp limit is smaller than the end's distance from the published flow.

The validator makes the same allowance, so `tieline check` accepts such a plan. The excess is at most the end's distance from the published flow, and the published flows keep the ramp limit.

**The first case has no fix.** From 100.2 MW, with a ramp limit of 50, the least that the end can plan is 50.2 MW, and the tie's limit is 50. So every plan breaks the ramp or the limit, or changes the past.
Nor can the earlier run avoid this, since the limit may be revised afterwards. To refuse the run would leave the same end with an older plan that ignores the limit, and to trip the tie was [W4](w4-planned-descent.md).

**An attempt at the second** let each end keep the ramp from its true flow. Where no flow kept it from the published one too, the end took the nearest that it could reach. We rehearsed 24 runs of two areas,
with ramp limits of 0 and 0.1 MW, ends that were up to 0.4 MW apart, and three demands.

| | Committed, with both ends within the ramp | Committed, with an end beyond it | Refused with a false proof | Unfinished after 3 s of processor time |
|---|---|---|---|---|
| As it is | 3 | 21 | 0 | 0 |
| With the attempt | 15 | 0 | 4 | 5 |

As it is, no run took over 18 rounds. The unfinished ones had taken 174 to 414. In two of them the ends were held 0.4 MW apart. In the other seven failures an area could supply the published flow,
but not its own figure, and so had no plan that kept the ramp. A false proof, or a run without end, is worse than a quarter of a MW. A whole fix would have the method accept a lasting mismatch
in every stage, and would still need the allowance for such an area.

**Looked at again, on paper.** The published flow is the mean of the two ends, so each is some *d* from it, on opposite sides. If the new ramp *r* is under *d*, no one flow is within *r* of both, and
today's excess of *d* - *r* is the least for ends that agree. One design would hide that lasting mismatch from the method: each end serves its offset from the negotiated flow as demand, and
lets it fall by a ramp in each period. It still needs the allowance for an area that cannot supply its offset, and for the first case. So it would add a rule and remove none, and was not built.
Only ends that agree to 0.005 MW in every period would end this bug.

**How far that is.** Eight generated studies of three areas and 12 periods (seeds 171300 to 171307) were rehearsed with built-in solvers, and with one area as an engine. The ends were over 0.005 MW
from their mean in 4 of 768 tie-periods, by at most 0.11 MW. But those were in 4 of the 16 runs. Confirming already aims at 0.001 MW, and takes more only when further rounds do no better. So to insist would
send a quarter of such runs into another attempt, or refuse them, for the sake of a ramp that may later be tightened. Nothing was changed.

**Test.** `test_without_room_for_both_an_end_ramps_from_the_published_flow` has both cases.

**Cost.** None, since nothing was changed.
