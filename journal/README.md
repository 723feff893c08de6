# Journal

One file for each key decision: the problem, the options with their numbers, the choice, and what
failed. Figures here were measured when the decision was taken, often on a busy machine. Those for the
product as it stands are in [docs/performance.md](../docs/performance.md).

| | |
|---|---|
| **The goal** | [The main job and the target](main-job.md) · [Rivals](rivals.md) · [Earlier figures](earlier-figures.md) · [The suite of hard days](suite.md) |
| **The mathematics** | [The structure of the method](method-structure.md) · [What each heuristic gains](ablation.md) · [Fixing units in rungs](rungs.md) · [Improving a wide gap](improving.md) · [Trading in turns](offers.md) · [Slow areas plan first](plan-first.md) · [Integer-only areas](integer-only.md) · [The penalty rule](penalty-rule.md) · [The stopping test](stopping-test.md) · [Unusual days](unusual-days.md) · [Integers](integers.md) · [Size classes](size-classes.md) · [Polishing](polishing.md) · [The pump](pump.md) · [Slow areas](slow-areas.md) · [A tight deadline](deadline.md) · [Warm starts](warm-starts.md) · [Ramps, loops and open borders](clearing.md) · [Kirchhoff's loop law](loop-law.md) |
| **An area** | [The column solver](area-solver.md) · [Its simplex](simplex.md) · [Large networks](large-networks.md) · [A first-order method](first-order.md) · [The plain model and the central solve](plain-model.md) · [The past in an intraday run](intraday-past.md) · [Generating studies](generator.md) · [Public grids](public-grids.md) · [An own solver](own-solver.md) · [Three ways to connect an engine](connecting-engines.md) · [Priced shortages](shortages.md) |
| **The service** | [Architecture](architecture.md) · [Publication](publication.md) · [Rejoining](rejoining.md) · [An orderly restart](orderly-restart.md) · [One flipped bit](damage.md) · [Failover](failover.md) · [Partial partitions](partial-partitions.md) · [Wrong clocks](clocks.md) · [Scheduling](scheduling.md) · [What-ifs that finish](what-ifs.md) · [Several calls to an area](branches.md) · [A run's trace](trace.md) · [The service's share](service-share.md) · [Processor time](processor-time.md) · [A cluster on one machine](local-cluster.md) · [Compiling on first start](first-start.md) · [The control room](control-room.md) · [Acting from the page](acting-from-the-page.md) |
| **Daily operation** | [The timetable and the rolling horizon](timetable.md) · [Outages and the past](outages.md) · [The audit log](audit-log.md) · [The gate in a time zone](time-zones.md) · [Unknown fields](unknown-fields.md) · [Keeping versions](archive.md) · [A full store](full-store.md) · [Overtaken runs and revised files](overtaken-runs.md) · [Scenarios as patches](scenarios.md) · [What a restore must not do](after-a-restore.md) · [Holding an area](holding-an-area.md) · [Metrics](monitoring.md) · [Growing to 60 areas](growth.md) · [Many machines](many-machines.md) · [The client, exports and reports](client.md) |
| **Deployment** | [Trust across organisations](trust.md) · [Accepted ties, and what answers reveal](acceptance.md) · [Adding an area](adding-an-area.md) · [An area that leaves](leaving.md) · [Replacing a replica](replacing-a-replica.md) · [One wheel](wheel.md) · [Following the runbook](runbook.md) · [Cards and expiry](cards-and-expiry.md) · [Overload](overload.md) · [Mixed versions](upgrades.md) |
| **Bugs, and what found them** | [Simulation](bugs-found-by-simulation.md) · [Faults on real processes](fault-testing.md) · [Attacks on the border](border-testing.md) · [Review](review.md) · [Stalls](stalls.md) · [The time and failures of the tests](test-time.md) · [Tidying](tidying.md) · [Folders and names](layout.md) · [Plain documentation](documentation.md) |
