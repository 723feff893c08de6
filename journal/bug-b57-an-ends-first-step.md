# B57: an end's first step can pass a tie's ramp limit by 0.25 MW

**State:** open. One of its two cases has no fix, and none has been tried for the other.

**How it showed.** A reader compared the documents with those of 5489f1a. The fix of [W1](bug-w1-carried-state.md) had added an exception to the promise that every plan keeps every ramp limit to 0.005 MW (P32, P35).

**Cause.** An end's own flow in the last kept period may be 0.25 MW from the published one, and is never changed. `ramp_start.py` starts its ramp from a nearer flow in two cases:

- The schedule needs the whole ramp to come down to a limit, and the end is a little above it. No plan can keep both the ramp and the limit. To trip the tie instead was [W4](bug-w4-planned-descent.md).
- The ramp limit is smaller than the end's distance from the published flow. The two ends could then stay apart, within their tolerance. But the method needs a flow that both can reach, or its pricing does not end.

The validator makes the same allowance, so `tieline check` accepts such a plan. The published flows keep the ramp limit.

**Test.** Both cases of `test_an_end_keeps_the_ramp_from_its_own_past_however_little_room_there_is` are expected to fail.

**Cost.** None, since nothing was changed.
