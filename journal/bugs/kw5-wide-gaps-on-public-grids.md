# KW5: wide gaps on public grids

**State:** open. Nothing was changed for it.

**Found by** rehearsals of pglib-opf's grids: see [outlets](../outlets.md).

`case3022_goc`, in three areas with reactances, was rehearsed again up to its first agreement. It cost 8.18 million, with a gap bound of 18% of that.
Earlier runs had gap bounds of 19 to 30%, and costs that were 14% apart. So in the worse ones the schedule was bad, and not only the bound.
How much of the 18% is the schedule's is not known: a central solve that began from it gave no result in 500 s. [Scouting](../scouting.md) does not apply to ties with reactances.

**Test.** `test_a_small_public_grid_is_proved_within_half_a_percent` is expected to fail: two hours of `case179_goc` end with 1.9%. Whether that has the same cause as the large grid's gap is not known.
