# W2875: an open tie with a dead end became the neighbour's fixed import

**State:** fixed.

**Found by** looking for W2105's mistake elsewhere.

**How it showed.** Belgium's new model had the tie open, at a bus that was cut off too. France's half then led to
`outside`, and was fixed at the 200 MW of its older file.

**Cause.** A half without a bus was left out, so nothing said that the tie was open.

**Fix.** An open half stays in its operator's border, at a bus of its voltage level or else of the operator's main area.
A tie that is a plain branch of a shared file, imported with `--only`, needed both operators to refresh until
[W2867](w2867-dead-ends-and-an-older-grid.md) was fixed.

A spare open line also no longer takes the place of the neighbour's open half.

**Test.** `test_a_spare_line_does_not_hide_the_neighbours_open_half`, and
`test_a_tie_whose_end_is_dead_is_out_for_the_neighbour_too` in `tests/generate/test_import_accounts.py`.

**Cost.** None.
