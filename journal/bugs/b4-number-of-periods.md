# B4: an operator could not correct its number of periods

**State:** fixed.

**How it showed.** Before the first run the dispatcher could load a longer grid, but no operator could load the file for
it.

**Cause.** The new file was compared with the old one.

**Fix.** `load` compares it with the grid in its own folder, and with the latest version if there is one. `revise`
compares it with the accepted grid.

**Test.** `test_an_operator_corrects_its_periods_before_the_first_run` in `tests/cluster/test_loading.py`.

**Cost.** None.

**A second reader** tried a file with other periods through `revise`, and after a version through `load`. Both exited 2.
