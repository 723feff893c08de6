# W2841: a new forecast for past periods changed a level that is a sum

**Found by** the comparison of model files with the built-in format.

**How it showed.** Such a lake did not go on from its published level.

**Cause.** Each open row adds up all inflows since the opening, the revised ones included.

**Fix.** As for [W2460](w2460-sums-in-a-lapse.md), the sums go on from the last published level.

**Test.** `test_every_style_agrees_through_new_forecasts_rolls_lapses_and_gaps`, with balances that are `sums`.
