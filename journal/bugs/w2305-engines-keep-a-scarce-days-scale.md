# W2305: engines kept a scarce day's scale of money

**Found by** an independent test of the method. **State:** fixed.

**How it showed.** Among engines alone, the runs after a scarce day were up to 15% dear.

**Cause.** Only a round of pricing could discard a misleading typical price, and engines answer none.

**Fix.** The same test follows each round of plans. [An update is judged on today's files](../updates-on-todays-files.md) has two variants that failed.

**Test.** `test_engines_trade_as_usual_after_a_scarce_day`.

**Cost.** Such a run loses the calls that it has made, which was one or two, and starts cold.
