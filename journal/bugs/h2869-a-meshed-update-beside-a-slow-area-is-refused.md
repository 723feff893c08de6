# H2869: a scarce update of a meshed grid beside a slow area is refused

**Found by** an independent test of updates. **State:** open.

**How it showed.** `python -m bench.shedding_rehearsed 29400 1 loops --slow 40` ends at its deadline of 900 s.

**Cause.** A slow area on a loop prices in no band, so each of its plans moves the prices only a little. It had ten calls before any answer shed, at 417 s. The step with
free levels took six more, and the last step had not converged after five.

**Not tried.** Taking the steps at once would have fitted, but every ordinary update would pay for that. What is lacking is a stand-in that knows the area's network.
