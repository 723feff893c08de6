# U11: `Values are for the next day` was skipped

**Found by** a reading of the journal. **State:** fixed.

**How it showed.** The numbers went to the day that the rows named.

**Cause.** *Next* and *tomorrow* were among the words that cannot change a table's meaning.

**Fix.** *Next* bears on when the rows begin. Both bear on the day of a table that only numbers its periods. A date in the title of such a table is still skipped.

**Test.** `test_a_title_that_may_move_the_rows_is_not_skipped` in `tests/study/test_forecast_blanks.py`.
