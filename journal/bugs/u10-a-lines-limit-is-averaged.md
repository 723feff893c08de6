# U10: a line's finer limits were averaged

**Found by** a reading of the journal. **State:** fixed.

**How it showed.** Quarter-hours of 300, 100, 300 and 300 MW gave 250 MW.

**Cause.** The rule for ties had not been applied to an area's own lines.

**Fix.** Lines and transformers take the least, in the built-in format and in PyPSA.

**Test.** `test_a_lines_limit_is_the_least_of_its_finer_rows` and the next in `tests/study/test_forecast_blanks.py`.
