# W614: a forecast that added a day lifted a unit's derating

**Found by** an independent test of the connectors. **State:** fixed.

**How it showed.** A file had `available_mw` of `null` for ten hours, and of 100 MW from then to its end. A CSV file added tomorrow's demand. The next roll committed the unit at 360 MW.

**Cause.** Any list that had a `null` was lengthened with `null`, even one that ended in a cap.

**Fix.** Only a list that ends in `null` is. Any other needs numbers for the new periods, as the manual says. That also covers emergency limits, and PyPSA's set points and ramps.

**Test.** `test_a_forecast_that_adds_a_period_lifts_no_derating` failed before.

**Cost.** Such a forecast must now have a column for that series. A CSV file cannot say `null`, so to end the cap it gives the unit's maximum, or a patch lengthens the list.
