# W3184: a first emission factor pays for an earlier outage

**Found by** an independent test of W2866's fix. **State:** open.

**How it shows.** Gas had no emission factor while it was out for three hours. The next file gave it one, and a budget of 700 t allowed 1,000.

**Cause.** `real_state.replayed` keeps no eras for a plain generator that no budget counts. So today's weights stand for its past, although
the counters have charged nothing for it.

**Likely fix.** Where a generator's eras begin, give it a weight of 0 for each budget that the earlier plans had already counted.

**Test.** `test_a_first_emission_factor_does_not_pay_for_an_earlier_outage`.
