# H2926: hourly demand beside quarter-hourly wind no longer loaded

**Found by** an independent test of the fixes to tables. **State:** fixed.

**How it showed.** 33868b8a had read it rightly. A time of export below a table did the same.

**Cause.** The fix of W2722 gave all columns the table's least step.

**Fix.** A column whose own rows show a length has that. Any other has the table's usual step, which one odd row cannot change.

**Test.** `test_an_hourly_column_may_stand_beside_one_of_quarters`, and the next.
