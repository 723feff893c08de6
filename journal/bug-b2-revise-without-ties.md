# B2: `revise` stored a file that no run could use

**State:** fixed.

**How it showed.** A misspelt `tie_bus` was accepted, and every run was then refused. An own solver's file was not
checked before version 1.

**Cause.** The file was checked as if the area had no ties, or against the latest version.

**Fix.** It is checked against the periods and the ties that the area has accepted. An outage is not, so that it can
always be recorded.

**Test.** `test_a_refused_command_has_changed_nothing` in `tests/cluster/test_loading.py`.

**Cost.** A file that drops a tie must come with `load`, or after it.

**A second reader** gave `revise` a patch that drops a tie's bus, one with an unknown bus, a scenario's patch without the bus, and a
solver that cannot be loaded. Each exited 2.
