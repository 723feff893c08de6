# W2873: a tie's new rating was ignored once a table had narrowed one hour

**State:** fixed.

**Found by** an independent test of the pilot's guide, as a lead.

**How it showed.** A tie that the model derated from 150 MW to 120 kept 150 in every period, and for later days. The
import only named the conflict.

**Cause.** The table had made the limit a list, and the merge took the whole list for an edit.

**Fix.** The file notes such a list's usual value. If that was the last import's, the periods that have it follow the
model, as does the note. That guess caused [W2950](w2950-a-refresh-replaces-a-tables-number.md), and the note now names the periods.

A row of `--units` was ignored in the same way for a renewable or a store with a forecast, and now sets the usual value too.

**Test.** `test_a_row_holds_in_the_periods_that_no_forecast_has_set`, and
`test_a_new_rating_holds_in_the_periods_that_no_table_has_set` in `tests/generate/test_import_network.py`.

**Cost.** None.
