# H2927: a sheet of all hours with numbers at 8, 10 and 12 was rejected

**Found by** an independent test of the fixes to tables. **State:** fixed.

**How it showed.** It asked for `--row-minutes`, although its blank rows show the length.

**Cause.** The fix of W2724 was applied to each column's filled cells too.

**Fix.** Among blank hours it takes three even steps, as it did before.

**Test.** `test_a_sheet_of_all_hours_may_have_numbers_at_even_steps`.
