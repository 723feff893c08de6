# W2559: An operator's `files` stripped other ties' ramps from a study

**State:** fixed.

**Found by** an independent test of who may see and do what.

**How it showed.** An operator added its file to a dispatcher's folder. The next load put a grid without those ramps in
force, and deleted the public scenarios.

**Cause.** An operator is shown only part of the grid, and `files` wrote that as if it were the whole.

**Fix.** That part bears `x-partial_view_of`, and no load sends such a file to a coordinator. If the folder has a whole
grid of which it is the part, that grid and its patches stay, even with `--overwrite`. Another whole grid goes only with
`--overwrite`. Showing operators the whole file would have been simpler, but it would tell them a foreign tie's initial
flow.

**Test.** The last two in `tests/client/test_stored_files.py`, and
`test_no_coordinator_loads_the_grid_that_an_operator_has_fetched`.

**Cost.** A part that an earlier release wrote has no mark.
