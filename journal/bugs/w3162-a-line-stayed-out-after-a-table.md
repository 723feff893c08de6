# W3162: a line stayed out of service after a table

**State:** fixed.

**Found by** an independent test of the fix of W2950.

**How it showed.** The model had a line open, and a table gave it `in_service` 1 in one period. When the model closed the line, it
stayed out in all other periods.

**Cause.** A closed line has no `in_service`, and the refresh knew no default for that field. So it kept the usual value of 0.

**Fix.** The default is 1.

**Test.** `test_a_line_returns_with_the_model_although_a_table_has_closed_it_once` in `tests/generate/test_import_refresh.py`.

**Cost.** None.
