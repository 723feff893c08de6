# W2723: the half-hours 17 to 24 of a day were read as hours

**Found by** an independent test of the clients. **State:** fixed.

**How it showed.** A forecast for 08:00 to 12:00 changed 16:00 to 24:00.

**Cause.** Any length by which the last row ended at midnight was taken for shown.

**Fix.** Only a whole day shows the length, as the manual always said.

**Test.** `test_part_of_a_day_does_not_show_its_rows_length_by_ending_at_midnight` in `tests/study/test_forecast_blanks.py`.
