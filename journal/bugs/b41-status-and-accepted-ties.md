# B41: `status` passed while every run was declined

**State:** fixed. Since 8c1cd154 a dispatcher is told too, which `test_status_fails_while_an_area_would_decline_the_grid` checks. What follows is the history before that.

**How it showed.** The dispatcher loaded wider limits than an area had accepted. Every run was declined, and `status` said that the cluster could take one (P79).

**Cause.** No client could read the grid in force, so none could compare it with the accepted ties.

**Fix.** `ListTieOutages` returns, on request, the limits that a run would have now. `status` hands them to each gateway whose keys it has, which applies the
same checks as to a run: ties, limits, periods and the consent to market flows. Outages and the periods that a run would keep do not count.

**Test.** `test_status_fails_while_an_area_would_decline_the_grid`, which fails without the fix. See also `test_status_judges_the_open_periods_and_the_consent_to_market_flows`.

**Cost.** Four new fields, none of which crosses the border, and one more call to the coordinator and to each gateway. Nodes of an earlier release ignore them, and `status` is then as before.

**What is left.** A dispatcher has no gateway's keys, and an area tells the coordinator of an objection only in a run, as in [B3](b3-status-without-files.md).
A fix needs a new message across the border, which has not been tried. `test_a_dispatchers_status_fails_while_an_area_would_decline_the_grid` shows it.

**A second reader** found a false alarm. With a tie out of service and no longer accepted by one end, `status` exited 4 while intraday runs committed, since those may list a closed tie of their version.
Such a tie is now left out of the question (`test_status_passes_a_closed_tie_that_only_the_kept_periods_need`, which failed first). A missing consent then goes unseen if only such ties have reactances.
There was no false alarm for a removed tie, an area that had left or a gateway that had been paused. The grid that an operator is given has no ramps or initial flows, so [S10](s10-other-areas-ties.md) holds.

The latest refusal cannot stand in for the missing message. The coordinator does not learn that the operator has loaded the grid since, so `status` would fail on a mended cluster until the next run.

With 5489f1a at every node, at the coordinator alone or at the gateways alone, `status` passed a healthy cluster.

**A third reader** found that the closed tie was also left out once every period had begun. `status` then exited 0, although the run that rolled to the next horizon kept nothing and was declined.
It is now left out only while the horizon has both kept and open periods (`test_status_fails_for_a_closed_tie_once_the_horizon_must_roll`, which failed first).
The missing consent that goes unseen is real: `test_status_sees_a_missing_consent_for_a_closed_tie` shows it. To see it, the gateway would have to be told which ties are only kept.

**A fourth reader** only read that last change, and found no fault. A study without times still keeps no period.

**A fifth reader** found a twin of the third reader's fault. Once every period had begun, the grid that the gateways were asked about left out an area that had yet to join, and its ties, although the run that rolls the horizon has them.
It now has them (`TestTheNextGridHasANewAreaUnlessTheRunWouldKeepAPast`, which failed first). By the code, `status` still judges such a run by the last period's limits and outages, since it cannot know the start that will be asked for.

## Tests that no longer exist

- `test_a_dispatchers_status_fails_while_an_area_would_decline_the_grid` has given way to `test_status_fails_while_an_area_would_decline_the_grid`.
