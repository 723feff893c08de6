# W2840: a new forecast for the first period moved the end of a model's cycle

**Found by** the comparison of model files with the built-in format.

**How it showed.** An intraday run sold 16 MWh less than the built-in format, after the inflow of a period that had passed was revised.

**Cause.** The first balance has the last level as its opening, so it still bound, with the new inflow.

**Fix.** A plan notes where its cycle began. Later runs end there, and drop that balance.

**Test.** `test_every_style_agrees_through_new_forecasts_rolls_lapses_and_gaps`, with the ending `cycle`.
