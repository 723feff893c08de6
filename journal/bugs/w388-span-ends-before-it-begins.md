# W388: a span that ended before it began lasted a day

- **Found by** an independent test of the CSV reader.
- **How it showed.** `2090-01-31T14:00Z/2090-01-31T13:00Z` set 23 hours, and `12:00-1:00` set 13.
- **Cause.** The fix of W211 moved any such end to the next day, even if its date was written.
- **Fix.** Only an end without a date moves, and only if it is midnight or the span then lasts 12 hours at most. So
  `06:00 - 06:00` needs its second date.
- **Test.** `test_a_span_must_end_after_it_begins` in `tests/study/test_forecast_doubts.py`.
