# H588: no past day could be exported for an area that had left

**Found by** an independent test of the fix of [H561](h561-a-day-with-a-reversed-tie.md), which had caused it. **State:** fixed.

**How it showed.** `export --day D --area c` said "--area: must be one of a, b".

**Cause.** The area was looked up in the latest version.

**Fix.** An area which that version lacks is looked up once the day has been put together.

**Test.** `test_an_area_that_has_left_has_its_past_days_exported`.

**Cost.** No format changed. Its time was not measured.
