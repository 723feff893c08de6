# W391: the first of two blocks was dropped as a title

- **Found by** an independent test of the CSV reader.
- **How it showed.** A caption followed the first header. `revise` succeeded, and 24 of 48 hours kept the old demand.
- **Cause.** The second header ranked higher, and nothing looked at the rows above it.
- **Fix.** A title with a time and a number is rejected, if they are in the table's columns or below another header.
  `Issued,2030-01-30,Version,3` remains a title.
- **Test.** `test_a_first_block_is_no_title` in `tests/study/test_forecast_doubts.py`.
