# B41: `status` passed while every run was declined

**State:** partly fixed. An operator is told, and a dispatcher is not.

**How it showed.** The dispatcher loaded wider limits than an area had accepted. Every run was declined, and `status` said that the cluster could take one (P79).

**Cause.** No client could read the grid in force, so none could compare it with the accepted ties.

**Fix.** `ListTieOutages` returns, on request, the limits that a run would have now. `status` hands them to each gateway whose keys it has, which applies the
same checks as to a run: ties, limits, periods and the consent to market flows. Outages and the periods that a run would keep do not count.

**Test.** `test_status_fails_while_an_area_would_decline_the_grid`, which fails without the fix. See also `test_status_judges_the_open_periods_and_the_consent_to_market_flows`.

**Cost.** Four new fields, none of which crosses the border, and one more call to the coordinator and to each gateway. Nodes of an earlier release ignore them, and `status` is then as before.

**What is left.** A dispatcher has no gateway's keys, and an area tells the coordinator of an objection only in a run, as in [B3](bug-b3-status-without-files.md).
A fix needs a new message across the border, which has not been tried. `test_a_dispatchers_status_fails_while_an_area_would_decline_the_grid` shows it.
