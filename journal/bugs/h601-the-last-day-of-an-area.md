# H601: the day during which an area left could not be exported for it

**State:** fixed.

**Found by** an independent test of the fix of [H588](h588-a-day-of-an-area-that-has-left.md).

**How it showed.** Area c left at midnight UTC, and so still had the first hour of that day in Berlin. `export --area c --day` said "--area: must be one of a, b".

**Cause.** A day had the ties of all its versions, but only the areas of the last.

**Fix.** It also has the areas of the earlier ones, unless a version hides one of such an area's ties from the reader: see [W603](w603-a-false-net-export-for-a-day.md). The ties are idle after the area has left.

**Cost.** One more pass over the day's ties. The time was not measured.

**Test.** `test_an_area_that_leaves_during_a_day_has_that_day` failed first.
