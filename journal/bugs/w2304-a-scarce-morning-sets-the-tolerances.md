# W2304: a scarce morning set the evening's tolerances

**Found by** an independent test of the method. **State:** fixed.

**How it showed.** An evening update kept flows that lost 12% of the value traded, without a flag.

**Cause.** The value traded came from the inherited typical price of 20,000, so every tolerance was about 70 times too wide.

**Fix.** Once the areas have answered, the value traded is taken at their own prices.

**Test.** `test_a_scarce_morning_does_not_hide_a_wider_tie_in_the_evening`.
