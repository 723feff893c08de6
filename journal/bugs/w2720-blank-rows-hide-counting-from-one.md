# W2720: a sheet of the periods 1 to 24, with two filled rows, was read from 0

**Found by** an independent test of the clients. **State:** fixed.

**How it showed.** Only 17 and 18 had a limit, and the tie was narrowed an hour late without a question.

**Cause.** The reader dropped the blank rows before it looked at how the table counts. W2721, W2722 and H2730 have the same cause.

**Fix.** Every row whose time can be read shows how the table counts and how long its rows are. A blank row that cannot be read, such as the hour that the clocks skip, is [left out by itself](w2925-one-odd-blank-row-hides-the-others.md).

**Test.** `test_a_row_among_blank_ones_means_what_it_does_among_full_ones` in `tests/study/test_forecast_blanks.py` holds for eight kinds of sheet, and for each of their rows.
