# W3160: a fixed flow's table outlived the neighbour's joining

**State:** fixed.

**Found by** an independent test of the fix of W2950, which had caused it.

**How it showed.** A table had fixed one period of a tie to `outside` at 60 MW. When the neighbour's network was imported, the tie
to the neighbour kept `limit_mw` 60 and `reverse_limit_mw` −60 there, and so had a forced flow. Such a tie should begin afresh.

**Cause.** A refresh takes the tables off before the merge, which drops the edits of such a tie. It then laid each table over any tie
of the same name.

**Fix.** `merged_grid` drops a tie's tables with its edits.

**Test.** `test_a_fixed_flows_table_ends_when_the_neighbour_joins` in `tests/generate/test_import_refresh.py`.

**Cost.** None.
