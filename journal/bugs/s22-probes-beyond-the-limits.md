# S22: the requests that find an own solver's price went beyond the accepted limits

**State:** fixed.

**How it showed.** [W5](w5-prices-of-kept-flows.md) has a solver trade a little around its last plan. If a tie's flow was forced, or its ramp held it near a limit, those steps passed the limit by up to 1 MW.
And an engine whose last plan was from before a tie was closed was offered 209 to 211 MW on it, which the operator may have withdrawn since.

**Cause.** Where the limits left no room, the steps lay around the last plan, wherever that was.

**Fix.** The plan is first brought within the limits, and the steps lie toward zero, which is always among the accepted flows.

**Tests.** The six cases of `tests/negotiation/test_probes.py` failed first.

**Cost.** None from this fix. One cost of W5's fix stays. On a tie that is closed, or whose whole range with zero is under 2 MW, the steps pass the limit by up to 1 MW, since a price is the slope of the cost and cannot be measured
at a single point. No flow leaves the area from those requests. What leaves is the multiplier at the accepted flow, which the built-in solver gives for a closed tie too. The steps may also pass a ramp, which is not among the limits that an operator accepts.

**A second reader** compared the prices with the known ones, on ties that were forced either way, closed, under 2 MW wide or held by a ramp. That was at both ends of a tie, and in first and intraday rehearsals with both kinds of
own solver. All 32 cases were right, to 5% at an end and 10% in a run, and W5's script and tests still pass.

## Tests that no longer exist

- `test_probes.py` was removed in 8229c047, with [end prices](../end-prices.md).
