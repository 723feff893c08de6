# W389: overlapping spans were read as offsets

- **Found by** an independent test of the CSV reader.
- **How it showed.** `08:00-12:00` for one unit and `09:00-12:00` for another were committed as times at UTC-12, despite
  `--zone`.
- **Cause.** Any overlap counted as proof of an offset, although two series may well overlap.
- **Fix.** The overlap must be within one series, and either the offset is the zone's or a row is too long for a span.
  `8:00-10` and `09:00 -10:00` are rejected among spans, or against the zone.
- **Test.** `test_a_span_is_not_taken_for_an_offset` in `tests/study/test_forecast_doubts.py`.
