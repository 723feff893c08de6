# W603: a day gave an operator a false net export for another area

**Found by** an independent test of [H601's fix](h601-the-last-day-of-an-area.md), which caused one of its two forms.

**How it showed.** Area c's only tie to the reader's area was replaced during the day by one to a third area. The day said that c exported 0 MW, where it was 70. A tie that moved the other way had done the same before.

**Cause.** The day guessed from the ties that it was shown whether an area had left.

**Fix.** A schedule records the areas that have hidden ties, and a day leaves out any that one of its versions names so.

**Test.** `test_a_day_lacks_an_area_whose_tie_moves_out_of_sight_or_into_it`.

**Cost.** None is known.
