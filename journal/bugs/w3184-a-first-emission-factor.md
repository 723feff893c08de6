# W3184: a first emission factor pays for an earlier outage

**Found by** an independent test of W2866's fix. **State:** fixed.

**How it shows.** Gas had no emission factor while it was out for three hours. The next file gave it one, and a budget of 700 t allowed 1,000.

**Cause.** `real_state.replayed` keeps no eras for a plain generator that no budget counts. So today's weights stand for its past, although
the counters have charged nothing for it.

**Fix.** While a file has any budget, all its generators have tracks and eras. That removes a special case, where a weight of 0 for new
eras would have added one.

**Test.** `test_a_first_emission_factor_does_not_pay_for_an_earlier_outage`.

**Cost.** The plans of such a file carry a track for each plain generator, such as a wind farm. That was not measured.

**Not covered.** From reading, a study without times keeps no eras until its first outage or measurement, and nor did earlier releases.
Today's weights stand for those periods.
