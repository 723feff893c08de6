# B2735: dropping a day was "No number has changed."

**State:** fixed.

**Found by** an independent test of the clients.

**How it showed.** A PyPSA area went back to the revision before tomorrow's forecast.

**Cause.** Series were compared over the new file's periods only.

**Fix.** The periods after a series' new end are a change too.

**Test.** `test_periods_that_a_series_has_lost_are_named`.
