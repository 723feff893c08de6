# W390: `(UTC)` in a second header row was dropped

- **Found by** an independent test of the CSV reader.
- **How it showed.** With `--zone Europe/Berlin`, the rows landed an hour early.
- **Cause.** Titles and rows without numbers were skipped, whatever they said.
- **Fix.** Words among the times are rejected. So is a title's cell that is just another zone, a unit that does not fit,
  or `Hour ending`.
- **Still open.** Footers are not read, nor is a title's sentence or abbreviation, such as `CET`. A search for zones
  would also refuse `Issued 08:00 UTC` above local times. `test_a_zone_in_a_sentence_is_not_dropped` is expected to
  fail.
- **Test.** `test_no_row_of_a_header_is_dropped` in `tests/study/test_forecast_doubts.py`.
