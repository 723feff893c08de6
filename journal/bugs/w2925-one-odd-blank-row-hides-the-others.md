# W2925: 48 half-hours that were filled until noon were read as 24 hours

**Found by** an independent test of the fixes to tables. **State:** fixed.

**How it showed.** A date below a table also brought W2720 and W2721 back.

**Cause.** After any error among the blank rows, the fix of W2720 read the filled ones alone. That also swallowed the very questions that the blank rows raised.

**Fix.** Only the blank row that an error names is left out.

**Test.** `test_a_day_of_half_hours_that_is_filled_until_noon_is_not_one_of_hours`, and the next.
