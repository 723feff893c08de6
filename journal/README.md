# Journal

One file for each key decision or kind of bug: the problem, the options with their numbers, the choice, and what
failed. Figures here were measured when the decision was taken, often on a busy machine. The latest
are in [docs/performance.md](../docs/performance.md).

| | |
|---|---|
| **The goal** | [The main job and the target](main-job.md) · [Where the time goes](where-the-time-goes.md) · [The slowest 1%](the-slowest-percent.md) · [Rivals](rivals.md) · [Earlier figures](earlier-figures.md) · [The suite of hard days](suite.md) |
| **The mathematics** | [The structure of the method](method-structure.md) · [What each heuristic gains](ablation.md) · [Fixing units in rungs](rungs.md) · [Improving a wide gap](improving.md) · [Trading in turns](offers.md) · [Slow areas plan first](plan-first.md) · [Integer-only areas](integer-only.md) · [The penalty rule](penalty-rule.md) · [The stopping test](stopping-test.md) · [Unusual days](unusual-days.md) · [Integers](integers.md) · [Size classes](size-classes.md) · [Polishing](polishing.md) · [The pump](pump.md) · [Slow areas](slow-areas.md) · [A tight deadline](deadline.md) · [Warm starts](warm-starts.md) · [Ramps, loops and open borders](clearing.md) · [Kirchhoff's loop law](loop-law.md) |
| **An area** | [The column solver](area-solver.md) · [Its simplex](simplex.md) · [Large networks](large-networks.md) · [A first-order method](first-order.md) · [The plain model and the central solve](plain-model.md) · [The past in an intraday run](intraday-past.md) · [Generating studies](generator.md) · [Public grids](public-grids.md) · [An own solver](own-solver.md) · [Three ways to connect an engine](connecting-engines.md) · [Priced shortages](shortages.md) |
| **The service** | [Architecture](architecture.md) · [Publication](publication.md) · [Rejoining](rejoining.md) · [An orderly restart](orderly-restart.md) · [The race detector](race-detector.md) · [One flipped bit](damage.md) · [Failover](failover.md) · [Partial partitions](partial-partitions.md) · [Wrong clocks](clocks.md) · [Scheduling](scheduling.md) · [What-ifs that finish](what-ifs.md) · [Several calls to an area](branches.md) · [A run's trace](trace.md) · [The service's share](service-share.md) · [Processor time](processor-time.md) · [A cluster on one machine](local-cluster.md) · [Compiling on first start](first-start.md) · [The control room](control-room.md) · [Acting from the page](acting-from-the-page.md) |
| **Daily operation** | [The timetable and the rolling horizon](timetable.md) · [Outages and the past](outages.md) · [The audit log](audit-log.md) · [The gate in a time zone](time-zones.md) · [Unknown fields](unknown-fields.md) · [Keeping versions](archive.md) · [A full store](full-store.md) · [Overtaken runs and revised files](overtaken-runs.md) · [Scenarios as patches](scenarios.md) · [What a restore must not do](after-a-restore.md) · [Holding an area](holding-an-area.md) · [Metrics](monitoring.md) · [Growing to 60 areas](growth.md) · [Many machines](many-machines.md) · [The client, exports and reports](client.md) |
| **Deployment** | [Trust across organisations](trust.md) · [Accepted ties, and what answers reveal](acceptance.md) · [Adding an area](adding-an-area.md) · [An area that leaves](leaving.md) · [Replacing a replica](replacing-a-replica.md) · [One wheel](wheel.md) · [Following the runbook](runbook.md) · [Cards and expiry](cards-and-expiry.md) · [Overload](overload.md) · [Mixed versions](upgrades.md) |
| **Bugs, and what found them** | [Simulation](bugs-found-by-simulation.md) · [Faults on real processes](fault-testing.md) · [Attacks on the border](border-testing.md) · [Review](review.md) · [Stalls](stalls.md) · [The time and failures of the tests](test-time.md) · [Tidying](tidying.md) · [Folders and names](layout.md) · [Splitting the protocol](splitting-the-protocol.md) · [Plain documentation](documentation.md) |
| **Right by construction** | [Each area states its own prices](end-prices.md) · [A solver that gave up](a-solver-that-gave-up.md) · [Big Ms](big-m.md) · [No invented input](no-invented-input.md) · [What an importer may leave out](importing-cases.md) · [A page that does not mislead](a-page-that-does-not-mislead.md) |
| **Nothing stored is lost** | [The commit certificate](commit-certificate.md) · [The runs that checked it](restore-runs.md) · [One identity](one-identity.md) · [One migration](migration.md) · [Loading a folder](loading-a-folder.md) · [Generations of backups](backup-generations.md) · [A log that is bounded by bytes](log-by-bytes.md) · [Small checkpoints](small-checkpoints.md) · [Old versions as files](old-versions-as-files.md) · [Trying to break that](breaking-the-archive-and-the-workers.md) |
| **A continent** | [The measurements](continental-figures.md) · [Pricing a large area](equilibrium.md) · [Its dispatch and dives](dispatch.md) · [Large networks](outlets.md) · [Who is slow](who-is-slow.md) · [Fewer rounds](fewer-rounds.md) · [Bounds for whole units](whole-unit-bounds.md) · [What-ifs in a lane of their own](what-ifs-in-a-lane-of-their-own.md) · [The daemons' cost](the-daemons-cost.md) · [The commands](commands-at-size.md) |
| **Hard days and slow engines** | [Fitted prices](fitted-prices.md) · [Rounding by prices](rounding.md) · [Load pockets](pockets.md) · [Loops of lossy ties](lossy-loops.md) · [Twins](twins.md) · [One stand-in, and fewer heuristics](one-stand-in.md) |
| **The slowest runs** | [Roundings whose errors cancel](cancelling-errors.md) · [Closing by walls and bids](closing.md) · [A slow area's band](slow-areas-in-a-band.md) · [When a run may stop](when-to-stop.md) · [Stopping by counted rounds](counted-search.md) · [An ordinary day](ordinary-day.md) · [The cost of a second](the-cost-of-a-second.md) · [Fewer calls before closing](calls-before-closing.md) · [The slowest runs beside a slow area](the-slowest-runs.md) · [A band that cannot follow](a-band-that-cannot-follow.md) · [The cost of a call](the-cost-of-a-call.md) · [What-ifs beside the main job](what-ifs-beside-the-main-job.md) · [Trying to break all that](method-trials.md) · [Cheaper calls](cheaper-calls.md) · [Firm spikes](firm-spikes.md) · [What an update spends](what-an-update-spends.md) · [What a window spends](what-a-window-spends.md) · [Clearing with ridges](clearing-with-ridges.md) |
| **Hydro areas and public grids** | [Many stores](hydro-areas.md) · [The public studies](public-studies.md) · [Thousands of buses](meshed-dispatch.md) · [Hundreds of ties](hundreds-of-ties.md) · [Congested networks](search-by-periods.md) · [Bold interior-point steps](bold-steps.md) · [A second core for one area](several-cores.md) · [From prices to plans](meshed-ending.md) · [Rounding at the equilibrium](rounding-at-the-equilibrium.md) · [Curves fitted to secants](secants.md) |
| **An absent area** | [Standing votes](standing-votes.md) · [The plans behind them](standing-plans.md) · [One rule for frozen plans](frozen-plans.md) · [Freezing loop flows](frozen-loops.md) · [Periods from which a plan cannot be frozen](unfit-openings.md) |
| **A pilot** | [Importing a grid model](importing-grid-models.md) · [Following the pilot's page](following-the-pilot.md) · [The benefit over days](benefit-over-days.md) · [Keeping revisions](keeping-revisions.md) · [Will the next runs work?](one-answer-on-readiness.md) · [News for an area's page](news-for-an-areas-page.md) · [Whose number it is](whose-number-it-is.md) |
| **Keys and privacy** | [Which keys open a backup](backup-keys.md) · [Revocations only accumulate](revocations-only-accumulate.md) · [A withdrawn consent](a-withdrawn-consent.md) · [Hiding units' sizes](hiding-sizes.md) · [A channel without keys](a-channel-without-keys.md) · [The replicas' word](the-replicas-word.md) · [A rule for each procedure](a-rule-for-each-procedure.md) |
| **Operating it** | [Explaining a plan](explaining-a-plan.md) · [Forecasts and delivery days](forecasts-and-days.md) · [The daily work in Python](daily-work-in-python.md) · [Operators' what-ifs](operators-what-ifs.md) · [Setting up and renewal](one-command-setup.md) |
| **The proof** | [The long runs](final-proof.md) · [The figures](final-figures.md) · [Against 01ec76e4](against-01ec76e4.md) · [The checks of 0634bfae](checks-of-0634bfae.md) · [Slow areas among sixty](sixty-areas.md) · [A short manual](short-manual.md) · [A worker that waited for ever](bugs/h38-worker-that-waits-for-ever.md) · [Power cuts](power-cuts.md) · [A thousand nodes](thousand-nodes.md) · [Checking the promises](promise-checks.md) · [The independent record](the-independent-record.md) · [Checking the fixes together](checking-the-fixes.md) · [The long checks](the-long-checks.md) · [A whole day](a-whole-day.md) · [Grids that were held out](held-out-grids.md) · [Checks that see](checks-that-see.md) · [Changed tests](changed-tests.md) · [Limits without a fix](limits-without-a-fix.md) |
| **Real areas and borders** | [Stores and losses](stores-and-losses.md) · [A store's account](store-account.md) · [N-1 security](network-security.md) · [Shared limits](shared-limits.md) · [Translating PyPSA](pypsa-translation.md) |

## Kinds of bug

Each page has a chain of fixes that failed, and what ended it. [The single bugs](bugs/README.md) have a folder of their own.

| Kind | Pages |
|---|---|
| Guessing what has happened | [The past is a record](the-record.md) · [An event gets its time once](an-event-gets-its-time-once.md) · [The real state](the-real-state.md) · [Gate closure](gate-closure.md) · [Checking it from the calls](carried-from-the-calls.md) · [One replay](one-replay.md) · [The present](the-present.md) · [The data of the past](data-of-the-past.md) |
| Guessing what a file means | [A model states its meaning](stated-meaning.md) · [Trying that from the manual](testing-stated-models.md) · [Reading a forecast](reading-a-forecast.md) · [How an engine ended](how-an-engine-ended.md) · [A model file's ordinary form](ordinary-form.md) · [An import accounts for its source](accounting-for-an-import.md) |
| Needless shedding | [When a final level gives way](final-levels.md) · [Shedding before levels](shedding-before-levels.md) · [Across borders](shedding-across-borders.md) · [A safe step](a-safe-step-for-shedding.md) · [Scouting](scouting.md) · [Branch and price](branch-and-price.md) · [Sweeps](sweeps.md) · [A gross gap is not inherited](gross-gaps-are-not-inherited.md) · [Load before levels, whatever the prices](load-before-levels.md) |
| Meshed grids | [Prices](joint-prices.md) · [Security at the border](border-security.md) |
| Guessing what came first | [An old folder undoes a newer load](old-folders.md) · [What a folder descends from](what-a-folder-descends-from.md) · [What a restore cannot know](what-a-restore-cannot-know.md) |
| What these fixes cost | [The brief's size, and 200 chains](cost-of-stated-facts.md) · [The earlier corrections](cost-of-the-corrections.md) |
| Overload | [One party's trouble stays its own](one-partys-trouble.md) |
| Dear schedules | [An update is judged on today's files](updates-on-todays-files.md) · [A gross gap gets its rounds](gross-gaps-get-their-rounds.md) |
| Unsteady tests | [A suite that is steady, and able to fail](a-steady-suite.md) |
