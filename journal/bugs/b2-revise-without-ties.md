# B2: `revise` stored a file that no run could use

**State:** fixed.

**How it showed.** A misspelt `tie_bus` was accepted, and every run was then refused. An own solver's file was not
checked before version 1.

**Cause.** The file was checked as if the area had no ties, or against the latest version.

**Fix.** It is checked against the periods and the ties that the area has accepted. An outage is not, so that it can
always be recorded.

**Test.** `test_a_refused_command_has_changed_nothing` in `tests/cluster/test_loading.py`.

**Cost.** While the coordinator is out of reach, a file must fit every accepted tie, even one that the grid does not have. While it can be asked, such a tie only causes a warning.

**A second reader** gave `revise` a patch that drops a tie's bus, one with an unknown bus, a scenario's patch without the bus, and a
solver that cannot be loaded. Each exited 2.

**A third reader** found that the check had ended two documented ways of working. Operators accept a new tie before the dispatcher loads it, and
drop an old one when they like, but meanwhile `revise` refused every file without that tie. It now asks the coordinator which ties the grid has, if the
file does not fit them all. And `revise` could no longer withdraw `share_market_flows`. It now can, with an explicit `false`, whereas a file
that merely forgets the field is still refused. See `test_a_revision_needs_only_the_accepted_ties_that_the_grid_has` and
`test_a_revision_can_withdraw_the_consent_to_market_flows`.

**A fourth reader** read those two changes, and found no fault.
