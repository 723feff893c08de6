# S10: an area could read every tie's flows

**State:** fixed.

**How it showed.** With an operator's certificate, which any area issues itself, `GetDetail` and `GetRun` gave the flows
on all ties. The documents promised both that an area cannot read another's ties, and that an operator sees every flow.
We kept the promise that protects a party.

**Fix.** The coordinator takes the flows of other areas' ties out of every reply to an area. It also takes out those
ties' ramps and initial flows, since a ramp that was lifted for an outage contains the tie's last flow. The page still
draws the public grid, with numbers on the area's own ties. The Python client, the exports and `diff` have only those
ties, and only the areas whose net export follows from them. Dispatchers and readers see everything.

**Tests.** `TestAnAreaReadsOnlyItsOwnTiesAndADispatcherAll` in `internal/serve/daemon`,
`test_an_area_exports_its_own_ties_only`, and `test_an_area_sees_the_flows_and_prices_of_its_own_ties_only`. The last
replaces a test that required the opposite.

**Cost.** `GetRun` from an area reads the run's grid as well. For a what-if older than the last 200, whose grid is gone,
an area gets no flows. This holds once the coordinator has been upgraded. An operator's older client then still exports
its own area, but raises an error if it is asked for the whole schedule as a table.

**A second reader** used an outer operator's credentials on a real cluster of three areas, after an outage of the far
tie. `load`, `schedule`, `export`, `report`, `diff`, `runs`, `trace`, `follow`, `status`, `outage`, `answered` and
`timetable` all worked, and none printed a flow of the far tie. By reading, a held area's fixed limits are not in the
stored grid, and no reason or warning quotes a flow. The page's replaced test is as strict as the old one.

**A last audit** made every read of the coordinator with an outer operator's key and with its gateway's, after four kinds of run. No reply had a flow of the far tie, which the same search found in a dispatcher's.
But the digest in a plan's key confirms a guess of those flows: see [S20](s20-digest-of-flows.md).
