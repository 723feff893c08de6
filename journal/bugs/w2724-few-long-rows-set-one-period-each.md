# W2724: three blocks of four hours, or two days, set one hour each

**Found by** an independent test of the clients. **State:** fixed.

**How it showed.** Only the first hour of each block was narrowed, without a question.

**Cause.** In an hourly study a step had to occur three times to look coarse, and whole days were not round.

**Fix.** Hourly studies have the rule of quarter-hours: a step that is repeated, or is a whole number of the next larger unit. To ask about every gap would end the kind, but would reject the manual's sparse tables. Two rows some hours apart therefore still mean two periods.

**Test.** `test_a_few_long_rows_are_not_taken_for_single_periods` in `tests/study/test_forecast_blanks.py`.
