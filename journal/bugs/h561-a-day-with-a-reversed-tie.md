# H561: a day during which a tie was reversed could not be exported

**Found by** an independent test of the exports. **State:** fixed.

**How it showed.** `export --day` said that the tie had changed its ends, even for an area that has no part in it.

**Cause.** Any difference of ends was refused, before the area's ties were picked.

**Fix.** A reversed tie's earlier flows and end prices are turned to its last direction. A tie that has really got other ends is refused only for the whole grid and for the areas at those ends.

**Tests.** `test_a_tie_that_is_reversed_during_a_day_runs_as_in_its_last_version` and `test_a_tie_that_gets_other_ends_spoils_the_day_only_for_the_areas_at_those` failed first.

**Cost.** No format changed. Its time was not measured.
