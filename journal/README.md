# Journal

One file for each key decision: the problem, the options with their numbers, the choice, and what
failed. Figures here were measured when the decision was taken, often on a busy machine. The latest
are in [docs/performance.md](../docs/performance.md).

| | |
|---|---|
| **The goal** | [The main job and the target](main-job.md) · [Rivals](rivals.md) · [Earlier figures](earlier-figures.md) · [The suite of hard days](suite.md) |
| **The mathematics** | [The structure of the method](method-structure.md) · [What each heuristic gains](ablation.md) · [Fixing units in rungs](rungs.md) · [Improving a wide gap](improving.md) · [Trading in turns](offers.md) · [Slow areas plan first](plan-first.md) · [Integer-only areas](integer-only.md) · [The penalty rule](penalty-rule.md) · [The stopping test](stopping-test.md) · [Unusual days](unusual-days.md) · [Integers](integers.md) · [Size classes](size-classes.md) · [Polishing](polishing.md) · [The pump](pump.md) · [Slow areas](slow-areas.md) · [A tight deadline](deadline.md) · [Warm starts](warm-starts.md) · [Ramps, loops and open borders](clearing.md) · [Kirchhoff's loop law](loop-law.md) |
| **An area** | [The column solver](area-solver.md) · [Its simplex](simplex.md) · [Large networks](large-networks.md) · [A first-order method](first-order.md) · [The plain model and the central solve](plain-model.md) · [The past in an intraday run](intraday-past.md) · [Generating studies](generator.md) · [Public grids](public-grids.md) · [An own solver](own-solver.md) · [Three ways to connect an engine](connecting-engines.md) · [Priced shortages](shortages.md) |
| **The service** | [Architecture](architecture.md) · [Publication](publication.md) · [Rejoining](rejoining.md) · [An orderly restart](orderly-restart.md) · [The race detector](race-detector.md) · [One flipped bit](damage.md) · [Failover](failover.md) · [Partial partitions](partial-partitions.md) · [Wrong clocks](clocks.md) · [Scheduling](scheduling.md) · [What-ifs that finish](what-ifs.md) · [Several calls to an area](branches.md) · [A run's trace](trace.md) · [The service's share](service-share.md) · [Processor time](processor-time.md) · [A cluster on one machine](local-cluster.md) · [Compiling on first start](first-start.md) · [The control room](control-room.md) · [Acting from the page](acting-from-the-page.md) |
| **Daily operation** | [The timetable and the rolling horizon](timetable.md) · [Outages and the past](outages.md) · [The audit log](audit-log.md) · [The gate in a time zone](time-zones.md) · [Unknown fields](unknown-fields.md) · [Keeping versions](archive.md) · [A full store](full-store.md) · [Overtaken runs and revised files](overtaken-runs.md) · [Scenarios as patches](scenarios.md) · [What a restore must not do](after-a-restore.md) · [Holding an area](holding-an-area.md) · [Metrics](monitoring.md) · [Growing to 60 areas](growth.md) · [Many machines](many-machines.md) · [The client, exports and reports](client.md) |
| **Deployment** | [Trust across organisations](trust.md) · [Accepted ties, and what answers reveal](acceptance.md) · [Adding an area](adding-an-area.md) · [An area that leaves](leaving.md) · [Replacing a replica](replacing-a-replica.md) · [One wheel](wheel.md) · [Following the runbook](runbook.md) · [Cards and expiry](cards-and-expiry.md) · [Overload](overload.md) · [Mixed versions](upgrades.md) |
| **Bugs, and what found them** | [Simulation](bugs-found-by-simulation.md) · [Faults on real processes](fault-testing.md) · [Attacks on the border](border-testing.md) · [Review](review.md) · [Stalls](stalls.md) · [The time and failures of the tests](test-time.md) · [Tidying](tidying.md) · [Folders and names](layout.md) · [Plain documentation](documentation.md) |
| **Right by construction** | [Each area states its own prices](end-prices.md) · [A solver that gave up](a-solver-that-gave-up.md) · [Big Ms](big-m.md) · [No invented input](no-invented-input.md) · [What an importer may leave out](importing-cases.md) · [A page that does not mislead](a-page-that-does-not-mislead.md) |
| **Nothing stored is lost** | [The commit certificate](commit-certificate.md) · [The runs that checked it](restore-runs.md) · [One identity](one-identity.md) · [One migration](migration.md) · [Loading a folder](loading-a-folder.md) · [Generations of backups](backup-generations.md) · [A log that is bounded by bytes](log-by-bytes.md) · [Small checkpoints](small-checkpoints.md) |
| **A continent** | [The measurements](continental-figures.md) · [Pricing a large area](equilibrium.md) · [Its dispatch and dives](dispatch.md) · [Large networks](outlets.md) · [Who is slow](who-is-slow.md) · [Fewer rounds](fewer-rounds.md) · [Bounds for whole units](whole-unit-bounds.md) · [What-ifs in a lane of their own](what-ifs-in-a-lane-of-their-own.md) · [The daemons' cost](the-daemons-cost.md) · [The commands](commands-at-size.md) |
| **Hard days and slow engines** | [Fitted prices](fitted-prices.md) · [Rounding by prices](rounding.md) · [Load pockets](pockets.md) · [Loops of lossy ties](lossy-loops.md) · [Twins](twins.md) · [One stand-in, and fewer heuristics](one-stand-in.md) |
| **An absent area** | [Standing votes](standing-votes.md) · [The plans behind them](standing-plans.md) |
| **Operating it** | [Explaining a plan](explaining-a-plan.md) · [Forecasts and delivery days](forecasts-and-days.md) · [Operators' what-ifs](operators-what-ifs.md) · [Setting up and renewal](one-command-setup.md) |
| **The proof** | [The long runs](final-proof.md) · [The figures](final-figures.md) · [Slow areas among sixty](sixty-areas.md) · [A short manual](short-manual.md) · [A worker that waited for ever](bug-h38-worker-that-waits-for-ever.md) · [Power cuts](power-cuts.md) · [A thousand nodes](thousand-nodes.md) |
| **Real areas and borders** | [Stores and losses](stores-and-losses.md) · [N-1 security](network-security.md) · [Shared limits](shared-limits.md) · [Translating PyPSA](pypsa-translation.md) |

## Bugs of commit a60cfe41

Numbers from 301 were found while the others were being fixed, some of them in those fixes. The rules that replaced the guesses are in
[what a folder descends from](what-a-folder-descends-from.md), [reading a forecast](reading-a-forecast.md), [frozen plans](frozen-plans.md), [when to stop](when-to-stop.md),
[a store's account](store-account.md), [final levels](final-levels.md) and [the replicas' word](the-replicas-word.md).
See also [checks that see](checks-that-see.md), [how the fixes were checked together](checking-the-fixes.md), [the long checks](the-long-checks.md),
[scouting](scouting.md), [a rule for each procedure](a-rule-for-each-procedure.md) and [news for an area's page](news-for-an-areas-page.md).

| | |
|---|---|
| **Lost data** | [L201](bug-l201-restored-gateway-changes-plans.md) · [L202](bug-l202-old-copy-undoes-a-first-load.md) · [L203](bug-l203-tomorrows-folder-undoes-todays.md) · [L204](bug-l204-load-brings-back-an-outage.md) · [L205](bug-l205-old-copy-brings-back-a-patch.md) · [L206](bug-l206-old-copy-at-the-same-path.md) · [L207](bug-l207-saved-patch-is-overwritten.md) · [L208](bug-l208-backup-over-another-file.md) · [L209](bug-l209-restore-beside-a-majority.md) · [L302](bug-l302-saved-model-cannot-be-loaded.md) · [L327](bug-l327-upgrade-ends-a-trip.md) · [L347](bug-l347-own-result-in-next-roll.md) · [L361](bug-l361-vote-before-a-missed-plan.md) · [L396](bug-l396-renamed-folder.md) · [L398](bug-l398-a-drill-prunes-real-backups.md) · [L426](bug-l426-an-archive-without-its-first-version.md) · [L438](bug-l438-one-new-file-vouches-for-all.md) · [KL2](bug-kl2-what-ifs-since-the-backup.md) · [KL3](bug-kl3-private-plan-is-lost.md) · [KL4](bug-kl4-second-identity.md) · [KL5](bug-kl5-trials-disk-at-the-upgrade.md) · [L502](bug-l502-a-patch-with-recorded-outages.md) · [L503](bug-l503-an-equal-file-is-no-descent.md) · [L511](bug-l511-two-whole-revisions-at-once.md) · [L552](bug-l552-half-a-copy-before-the-upgrade.md) · [L563](bug-l563-a-key-after-a-second-restore.md) · [L564](bug-l564-replace-and-outages-never-had.md) · [L596](bug-l596-a-backup-sweeps-a-users-file.md) · [L624](bug-l624-an-undo-takes-an-earlier-copy.md) · [L622](bug-l622-slow-clock-drops-a-measurement.md) |
| **Wrong answers** | [W201](bug-w201-failed-tail-voted-again.md) · [W202](bug-w202-held-roll-on-a-revoked-vote.md) · [W203](bug-w203-periods-never-confirmed.md) · [W204](bug-w204-tail-breaks-a-ramp.md) · [W205](bug-w205-held-after-a-restore.md) · [W206](bug-w206-held-area-rewrites-the-past.md) · [W207](bug-w207-replan-for-the-wrong-vote.md) · [W208](bug-w208-return-during-a-replan.md) · [W209](bug-w209-prices-of-another-plan.md) · [W210](bug-w210-patch-lands-on-another-day.md) · [W211](bug-w211-span-read-as-an-offset.md) · [W212](bug-w212-unit-is-dropped.md) · [W213](bug-w213-csv-freezes-a-default.md) · [W214](bug-w214-period-counts-from-another-day.md) · [W215](bug-w215-quote-swallows-rows.md) · [W216](bug-w216-times-from-a-remark.md) · [W217](bug-w217-roll-loses-a-measurement.md) · [W218](bug-w218-old-measurement-makes-water.md) · [W219](bug-w219-wide-ties.md) · [W220](bug-w220-widened-limit.md) · [W221](bug-w221-shadow-prices-and-ramps.md) · [W222](bug-w222-lossy-zones.md) · [W223](bug-w223-ties-matched-by-name.md) · [W224](bug-w224-pypsa-trips-at-once.md) · [W225](bug-w225-budget-counts-cyclic-storage.md) · [W226](bug-w226-roll-refills-a-model-store.md) · [W227](bug-w227-pypsa-on-through-an-outage.md) · [W228](bug-w228-line-outage-under-pypsa.md) · [W229](bug-w229-outage-of-a-shared-name.md) · [W230](bug-w230-unoptimised-capacity.md) · [W231](bug-w231-falling-revisions.md) · [W232](bug-w232-iec-series-change-their-meaning.md) · [W233](bug-w233-stale-next-roll.md) · [W234](bug-w234-outage-in-kept-periods.md) · [W235](bug-w235-two-readers-of-times.md) · [W236](bug-w236-explanation-denies-a-version.md) · [W237](bug-w237-archived-shadow-prices.md) · [W238](bug-w238-committed-slots-listed-as-missed.md) · [W239](bug-w239-status-without-a-plan.md) · [W240](bug-w240-no-limit-alarm.md) · [W241](bug-w241-green-while-an-area-would-decline.md) · [W242](bug-w242-wrong-limit-hours-and-signs.md) · [W243](bug-w243-state-after-an-unread-roll.md) · [W244](bug-w244-neighbours-plan.md) · [W245](bug-w245-rebuilt-records.md) · [W246](bug-w246-short-deadline.md) · [W247](bug-w247-hurried-standard.md) · [W248](bug-w248-shedding-beside-an-engine.md) · [W249](bug-w249-time-header-is-ignored.md) · [W250](bug-w250-daily-rows-miss-the-clock-change.md) · [W251](bug-w251-overload-that-has-gone.md) · [W301](bug-w301-pypsa-outage-by-time.md) · [W303](bug-w303-objective-variable.md) · [W305](bug-w305-write-area-drops-times.md) · [W306](bug-w306-gap-refills-stores.md) · [W307](bug-w307-restore-refills-pypsa-stores.md) · [W308](bug-w308-no-outage-alarm-for-pypsa.md) · [W309](bug-w309-hourly-variables.md) · [W310](bug-w310-status-passes-a-short-own-file.md) · [W311](bug-w311-rows-priced-without-losses.md) · [W313](bug-w313-report-of-a-delivery-day.md) · [W315](bug-w315-readmitted-area.md) · [W316](bug-w316-open-run-in-a-backup.md) · [W317](bug-w317-old-plan-with-new-files.md) · [W318](bug-w318-fast-clock-hides-an-outage.md) · [W322](bug-w322-periods-after-a-restore.md) · [W325](bug-w325-pypsa-returns-early.md) · [W326](bug-w326-pypsa-never-ramps-down.md) · [W329](bug-w329-no-alarm-for-a-restored-gateway.md) · [W332](bug-w332-slot-plans-passed-hours.md) · [W333](bug-w333-stated-level-forgotten.md) · [W335](bug-w335-leaving-witness.md) · [W337](bug-w337-what-ifs-clear-refused.md) · [W338](bug-w338-export-of-an-undone-roll.md) · [W339](bug-w339-new-pypsa-unit-skips-its-start.md) · [W350](bug-w350-windy-day-empties-a-reservoir.md) · [W360](bug-w360-plan-for-later-files.md) · [W362](bug-w362-replan-trips-in-mid-horizon.md) · [W363](bug-w363-followed-tail-forgotten.md) · [W364](bug-w364-replan-before-the-cut.md) · [W370](bug-w370-reopened-periods.md) · [W381](bug-w381-twins-in-every-area.md) · [W384](bug-w384-peak-load-counts-as-shedding.md) · [W386](bug-w386-roll-still-refills.md) · [W388](bug-w388-span-ends-before-it-begins.md) · [W389](bug-w389-overlapping-spans-read-as-offsets.md) · [W390](bug-w390-zone-in-a-title.md) · [W391](bug-w391-first-block-taken-for-a-title.md) · [W399](bug-w399-level-of-a-day-later.md) · [W400](bug-w400-running-sum-refills.md) · [W401](bug-w401-gap-renews-a-budget.md) · [W402](bug-w402-gap-refills-an-own-store.md) · [W403](bug-w403-dated-cycle-chooses-anew.md) · [W404](bug-w404-going-alone-is-negative.md) · [W405](bug-w405-status-restated-the-rules.md) · [W407](bug-w407-change-of-format-refills.md) · [W408](bug-w408-rows-of-another-day.md) · [W409](bug-w409-one-pypsa-series-ends-early.md) · [W410](bug-w410-gap-restarts-units.md) · [W412](bug-w412-followed-plan-lost-when-a-roll-is-undone.md) · [W413](bug-w413-a-witness-that-went-back-too.md) · [W414](bug-w414-an-outdated-plan-was-followed.md) · [W415](bug-w415-a-late-plan-rewrote-the-past.md) · [W416](bug-w416-a-run-that-spans-a-cut.md) · [W417](bug-w417-a-new-tail-was-never-followed.md) · [W418](bug-w418-a-restore-dropped-the-followed-plan.md) · [W419](bug-w419-an-unreadable-plan-was-followed.md) · [W420](bug-w420-a-gap-forgot-the-followed-plan.md) · [W421](bug-w421-a-new-limit-in-kept-periods.md) · [W422](bug-w422-a-lowered-ramp.md) · [W423](bug-w423-a-total-beside-other-terms.md) · [W424](bug-w424-upgrade-counts-twice.md) · [W425](bug-w425-gap-refills-a-cycle.md) · [W428](bug-w428-a-load-confirms-what-it-had-replaced.md) · [W436](bug-w436-a-void-without-a-vote.md) · [W440](bug-w440-outage-on-a-mistaken-horizon.md) · [W442](bug-w442-needless-reserve-blocks-a-stop.md) · [W443](bug-w443-share-of-infinity.md) · [W444](bug-w444-more-limits-on-an-areas-page.md) · [W445](bug-w445-a-title-with-two-zones.md) · [W447](bug-w447-units-after-a-followed-tail.md) · [W448](bug-w448-cascade-is-drained.md) · [W450](bug-w450-river-is-written-off.md) · [W451](bug-w451-capacity-taken-for-the-opening.md) · [W454](bug-w454-yesterdays-measurement.md) · [W455](bug-w455-a-silent-areas-leaving.md) · [W456](bug-w456-an-empty-version.md) · [W457](bug-w457-give-up-on-the-second-try.md) · [W463](bug-w463-the-worker-ignored-a-followed-tail.md) · [W464](bug-w464-a-tail-of-another-plan.md) · [W465](bug-w465-a-returned-area-follows-its-version.md) · [W468](bug-w468-a-slack-taken-for-a-total.md) · [W469](bug-w469-a-slack-gave-a-dear-schedule.md) · [W470](bug-w470-a-held-tie-named-as-out.md) · [W471](bug-w471-an-engine-beside-a-twin.md) · [W476](bug-w476-gap-starts-a-cold-unit.md) · [W477](bug-w477-lake-behind-a-tunnel.md) · [W478](bug-w478-shed-beside-a-second-turbine.md) · [W479](bug-w479-total-hides-a-store.md) · [W480](bug-w480-dated-cycle-chooses-anew.md) · [W481](bug-w481-river-with-a-token-cost.md) · [W482](bug-w482-withdrawn-measurement-comes-back.md) · [W483](bug-w483-kw-in-capitals.md) · [W485](bug-w485-closed-tie-moves-the-grid.md) · [W486](bug-w486-a-tail-only-caps-a-level.md) · [KW1](bug-kw1-private-plan-changes-the-past.md) · [KW2](bug-kw2-plans-far-from-their-targets.md) · [KW3](bug-kw3-firm-targets-shed-load.md) · [KW4](bug-kw4-negative-prices-and-losses.md) · [KW5](bug-kw5-wide-gaps-on-public-grids.md) · [KW6](bug-kw6-quick-engine-with-a-wide-gap.md) · [KW7](bug-kw7-big-m-in-an-equation.md) · [KW8](bug-kw8-store-after-a-plan-without-marks.md) · [KW9](bug-kw9-prices-without-duals.md) · [KW10](bug-kw10-a-drills-backup.md) · [KW11](bug-kw11-cancellation-lowers-the-round.md) · [KW12](bug-kw12-what-an-areas-page-missed.md) · [KW13](bug-kw13-three-old-disks.md) · [KW14](bug-kw14-clocks-that-are-wrong-alike.md) · [KW15](bug-kw15-check-and-outages.md) · [W491](bug-w491-only-one-period-is-carried.md) · [W492](bug-w492-a-named-output-is-not-carried.md) · [W499](bug-w499-a-capacity-gave-way.md) · [W500](bug-w500-a-fixed-first-level.md) · [W501](bug-w501-a-running-sum-with-a-hole.md) · [W505](bug-w505-a-budgets-name.md) · [W508](bug-w508-files-that-no-leader-saw.md) · [W512](bug-w512-a-day-as-of-a-part.md) · [W514](bug-w514-a-tail-carries-an-old-past.md) · [W520](bug-w520-a-title-passes-for-an-issuer.md) · [W522](bug-w522-a-lost-water-value.md) · [W523](bug-w523-limits-by-an-old-opening.md) · [W524](bug-w524-water-outlasts-a-gap.md) · [W530](bug-w530-two-totals.md) · [W531](bug-w531-negative-periods.md) · [W534](bug-w534-a-withdrawn-measurement-counted.md) · [W537](bug-w537-charged-in-an-outage-before-a-return.md) · [W538](bug-w538-added-store-emptied-on-a-return.md) · [W539](bug-w539-charged-by-a-tail-in-an-outage.md) · [W542](bug-w542-a-zone-in-brackets.md) · [W545](bug-w545-off-each-morning-is-no-trip.md) · [W550](bug-w550-an-absent-areas-report-mixes-prices.md) · [W557](bug-w557-measurements-after-an-upgrade.md) · [W558](bug-w558-stored-counters.md) · [W559](bug-w559-output-with-shared-names.md) · [W575](bug-w575-a-day-in-a-pytz-zone.md) · [W577](bug-w577-matpower-tables-that-are-not-run.md) · [W586](bug-w586-a-counted-measurement-counts-again.md) · [W587](bug-w587-a-budget-recounted-by-todays-file.md) · [W589](bug-w589-an-efficiency-passes-for-a-measurement.md) · [W590](bug-w590-a-lapsed-set-point-holds-back-water.md) · [W603](bug-w603-a-false-net-export-for-a-day.md) · [W610](bug-w610-tables-that-are-never-set.md) · [W614](bug-w614-a-new-day-lifts-a-derating.md) · [W616](bug-w616-slow-clock-invents-a-past.md) · [W617](bug-w617-slow-clock-backdates-files.md) · [W628](bug-w628-a-grid-bus-passes-for-a-forebay.md) · [W629](bug-w629-a-final-number-by-another-periods-row.md) · [W619](bug-w619-a-tripped-store-holds-the-reserve.md) · [W621](bug-w621-two-meanings-of-cut-off.md) · [W623](bug-w623-own-shedding-reported-as-none.md) · [W625](bug-w625-a-vote-rests-on-an-own-solvers-shedding.md) · [W633](bug-w633-a-spill-stays-in-the-lake.md) · [W631](bug-w631-first-start-moves-outages.md) · [W639](bug-w639-a-stalled-gateway-counted-as-cut-off.md) · [W640](bug-w640-a-follower-that-alone-is-cut-off.md) · [W644](bug-w644-an-agenda-ended-a-cut.md) · [W645](bug-w645-midnight-moves-an-outage.md) · [W646](bug-w646-shedding-behind-a-line.md) · [W647](bug-w647-shedding-beside-a-dearer-slack.md) · [W653](bug-w653-slow-links-counted-as-a-cut.md) · [W656](bug-w656-shedding-in-kw-goes-unseen.md) |
| **Hangs and crashes** | [H37](bug-h37-a-lone-coordinator-restarts-in-an-absence.md) · [H201](bug-h201-half-returned-area.md) · [H202](bug-h202-stuck-run-holds-back-another.md) · [H203](bug-h203-maintenance-from-midnight.md) · [H204](bug-h204-roll-to-the-last-period.md) · [H205](bug-h205-vote-after-a-removed-tie.md) · [H206](bug-h206-revocation-hits-the-wrong-run.md) · [H207](bug-h207-outage-makes-a-load-conflict.md) · [H208](bug-h208-store-cannot-be-refilled.md) · [H209](bug-h209-pypsa-cannot-return.md) · [H210](bug-h210-pypsa-cycle-cannot-close.md) · [H211](bug-h211-pypsa-neither-stops-nor-trips.md) · [H212](bug-h212-opening-variable-never-past.md) · [H213](bug-h213-twin-blocks-a-removal.md) · [H214](bug-h214-egret-without-units.md) · [H215](bug-h215-unread-version-in-the-archive.md) · [H216](bug-h216-report-on-a-repeat.md) · [H217](bug-h217-follow-after-a-move.md) · [H218](bug-h218-rotation-from-the-first-backup.md) · [H219](bug-h219-interrupted-founding.md) · [H220](bug-h220-engines-alone.md) · [H221](bug-h221-constant-runs-out.md) · [H222](bug-h222-identical-units.md) · [H304](bug-h304-longer-model-without-times.md) · [H312](bug-h312-line-out-beside-a-program.md) · [H314](bug-h314-period-of-the-file.md) · [H320](bug-h320-failed-sync-at-a-start.md) · [H321](bug-h321-limit-of-a-joining-area.md) · [H324](bug-h324-passing-read-errors.md) · [H328](bug-h328-a-lost-plan-needs-a-third-day.md) · [H330](bug-h330-reading-without-the-coordinator.md) · [H336](bug-h336-archive-that-has-lost-versions.md) · [H340](bug-h340-derated-pypsa-unit.md) · [H343](bug-h343-founding-machine-replaced.md) · [H345](bug-h345-moves-with-a-stale-folder.md) · [H348](bug-h348-passed-hours-that-need-a-store.md) · [H349](bug-h349-second-run-with-an-own-solver.md) · [H382](bug-h382-sketches-alone.md) · [H383](bug-h383-twins-refuse-a-feasible-hour.md) · [H385](bug-h385-consistent-roll-refused.md) · [H387](bug-h387-least-level-stops-every-run.md) · [H392](bug-h392-scenario-hides-usual-values.md) · [H393](bug-h393-usual-limits-taken-for-an-old-file.md) · [H395](bug-h395-new-folder-of-public-files.md) · [H406](bug-h406-derated-storage-unit.md) · [H411](bug-h411-opening-without-a-period.md) · [H427](bug-h427-a-backup-that-revokes-its-replica.md) · [H431](bug-h431-a-rotation-strands-peoples-folders.md) · [H432](bug-h432-no-start-after-expelling-the-service.md) · [H433](bug-h433-a-moved-replica-keeps-its-port.md) · [H435](bug-h435-a-longer-file-breaks-a-csv-scenario.md) · [H441](bug-h441-task-of-the-wrong-size.md) · [H449](bug-h449-model-store-at-its-floor.md) · [H452](bug-h452-ramp-across-a-gap.md) · [H453](bug-h453-rolls-without-a-store.md) · [H459](bug-h459-what-ifs-counted-twice.md) · [H460](bug-h460-the-mark-of-an-empty-archive.md) · [H466](bug-h466-no-hold-while-a-version-awaits-its-plan.md) · [H467](bug-h467-a-hard-tail-ended-the-vote.md) · [H474](bug-h474-the-eve-revokes-the-whole-vote.md) · [H475](bug-h475-gap-bars-a-running-unit.md) · [H487](bug-h487-like-units-at-a-short-deadline.md) · [H488](bug-h488-garbage-condemns-a-sound-store.md) · [KH1](bug-kh1-cycle-of-pages.md) · [KH2](bug-kh2-a-solar-day-of-sixty-areas.md) · [KH3](bug-kh3-three-slow-areas-among-sixty.md) · [KH4](bug-kh4-sixty-twins.md) · [KH5](bug-kh5-a-vote-without-a-tail.md) · [KH6](bug-kh6-leaders-change-beside-what-ifs.md) · [KH7](bug-kh7-busy-cores.md) · [KH8](bug-kh8-solvers-load-after-a-restart.md) · [KH9](bug-kh9-shared-limits-beside-a-slow-area.md) · [KH11](bug-kh11-slow-engine-with-a-weak-bound.md) · [KH12](bug-kh12-restore-and-an-areas-archive.md) · [KH14](bug-kh14-a-ramp-in-the-archive.md) · [KH15](bug-kh15-renewal-of-an-unused-key.md) · [KH17](bug-kh17-no-checkpoint-fits.md) · [KH18](bug-kh18-no-limit-on-memory.md) · [KH19](bug-kh19-dives-outlast-short-slots.md) · [KH20](bug-kh20-an-area-in-a-loop.md) · [KH21](bug-kh21-a-vote-covers-one-roll.md) · [KH22](bug-kh22-a-wrong-clock-and-a-dead-replica.md) · [KH23](bug-kh23-no-archive-by-default.md) · [KH24](bug-kh24-a-looping-solver.md) · [KH25](bug-kh25-one-dispatcher-fills-the-queue.md) · [KH26](bug-kh26-an-endless-calculation.md) · [KH27](bug-kh27-gateway-replicas-do-not-relay.md) · [KH28](bug-kh28-a-restore-and-a-silent-area.md) · [H489](bug-h489-a-timetable-that-ran-ahead.md) · [H494](bug-h494-superseded-cuts-off-a-worker.md) · [H495](bug-h495-a-drills-folder.md) · [H504](bug-h504-a-lake-that-is-out.md) · [H507](bug-h507-leftovers-in-a-network.md) · [H509](bug-h509-what-if-blocks-a-missed-plan.md) · [H510](bug-h510-what-ifs-and-a-joining-area.md) · [H515](bug-h515-a-slow-area-creeps.md) · [H516](bug-h516-a-dropped-move-is-finished.md) · [H517](bug-h517-a-spared-key-is-not-renewed.md) · [H535](bug-h535-a-limit-keeps-its-price.md) · [H521](bug-h521-ctrl-c-leaves-a-worker.md) · [H525](bug-h525-a-models-ramp-across-a-gap.md) · [H526](bug-h526-both-ends-fixed.md) · [H527](bug-h527-output-from-before-an-outage.md) · [H528](bug-h528-a-trip-at-midnight.md) · [H529](bug-h529-series-pass-for-lakes.md) · [H536](bug-h536-an-opening-needs-a-number.md) · [H533](bug-h533-set-points-at-a-lake-that-is-out.md) · [H540](bug-h540-conflicts-over-kept-outages.md) · [H541](bug-h541-pricing-swings-beside-slow-ramps.md) · [H544](bug-h544-refused-for-other-ties.md) · [H547](bug-h547-a-blind-revocation-and-a-stopped-replica.md) · [H549](bug-h549-no-hold-after-the-day-changes.md) · [H553](bug-h553-rescue-from-a-full-disk.md) · [H560](bug-h560-a-revision-that-a-program-cannot-plan.md) · [H561](bug-h561-a-day-with-a-reversed-tie.md) · [H566](bug-h566-a-level-above-a-cut-capacity.md) · [H576](bug-h576-void-numbers-end-the-list.md) · [H578](bug-h578-a-backup-on-a-disk-of-the-documented-size.md) · [H580](bug-h580-undoing-a-half-switched-upgrade.md) · [H581](bug-h581-a-clearing-computes-nan.md) · [H583](bug-h583-a-follower-waits-for-a-worker.md) · [H582](bug-h582-small-shortage-in-a-loop.md) · [H584](bug-h584-a-follower-cannot-pass-many-void-numbers.md) · [H585](bug-h585-a-damaged-run-file-stops-archiving.md) · [H588](bug-h588-a-day-of-an-area-that-has-left.md) · [H591](bug-h591-a-renewed-revoked-key-is-the-newest.md) · [H593](bug-h593-a-backup-grants-too-low-a-generation.md) · [H595](bug-h595-a-copys-card-raises-a-generation.md) · [H597](bug-h597-a-store-on-its-own-volume.md) · [H599](bug-h599-a-pond-with-a-set-point.md) · [H600](bug-h600-lost-versions-hide-the-newest.md) · [H601](bug-h601-the-last-day-of-an-area.md) · [H602](bug-h602-a-follower-cannot-pass-many-lost-versions.md) · [H604](bug-h604-a-day-behind-a-lost-version.md) · [H605](bug-h605-late-slots-hold-back-a-run.md) · [H606](bug-h606-tampered-answers-make-fixing-panic.md) · [H615](bug-h615-a-refusal-hangs-a-pool.md) · [H618](bug-h618-hung-gateway-never-absent.md) · [H608](bug-h608-long-calls-begin-again.md) · [H630](bug-h630-a-final-level-stops-a-forecast.md) · [H627](bug-h627-slow-link-outlasts-an-effect.md) · [H634](bug-h634-a-probe-taken-for-a-plan.md) · [H635](bug-h635-a-restore-overfills-the-store.md) · [H649](bug-h649-slow-disk-is-never-absent.md) · [H654](bug-h654-a-grant-names-too-many.md) · [H655](bug-h655-a-name-ends-a-vote.md) |
| **Security and privacy** | [S201](bug-s201-workers-of-a-replaced-machine.md) · [S202](bug-s202-explanations-from-memory.md) · [S203](bug-s203-consents-after-a-restore.md) · [S204](bug-s204-expelled-area-still-votes.md) · [S205](bug-s205-old-copy-undoes-an-expulsion.md) · [S206](bug-s206-first-backup-tells-nobody.md) · [S341](bug-s341-superseded-revokes-the-new-key.md) · [S342](bug-s342-key-seen-by-one-replica.md) · [S344](bug-s344-blind-first-command.md) · [S346](bug-s346-move-from-the-machine-itself.md) · [S429](bug-s429-a-restore-drops-a-partners-card.md) · [S430](bug-s430-an-upgraded-replica-has-no-machine.md) · [S437](bug-s437-a-retirement-undoes-a-revocation.md) · [S439](bug-s439-a-later-card-takes-a-revocation-back.md) · [S458](bug-s458-a-silent-areas-quota.md) · [S472](bug-s472-scouting-shows-idle-prices.md) · [S484](bug-s484-a-followed-revocation-is-taken-back.md) · [KS2](bug-ks2-cancelled-runs-and-the-cap.md) · [KS3](bug-ks3-a-hidden-vote.md) · [KS4](bug-ks4-a-false-epoch.md) · [KS5](bug-ks5-stores-are-not-encrypted.md) · [KS6](bug-ks6-offers-to-an-area-without-any.md) · [KS7](bug-ks7-revocations-stop-at-the-border.md) · [KS8](bug-ks8-offers-after-a-withdrawn-consent.md) · [S493](bug-s493-a-blind-revocation.md) · [S498](bug-s498-an-open-page-shows.md) · [S518](bug-s518-a-revocation-under-a-used-serial.md) · [S546](bug-s546-a-followed-retirement-is-undone.md) · [S548](bug-s548-omitted-revocations-go-for-room.md) · [S567](bug-s567-a-renewed-old-key-passes-for-the-new-one.md) · [S568](bug-s568-a-waiting-revocation-is-reported-as-stored.md) · [S569](bug-s569-a-revoked-key-of-the-same-generation.md) · [S570](bug-s570-taken-revocations-miss-the-clients.md) · [S572](bug-s572-an-admitted-retirement-is-undone.md) · [S574](bug-s574-a-copys-card-lowers-a-generation.md) · [S592](bug-s592-a-finished-revocation-does-not-ask-for-the-card.md) · [S594](bug-s594-a-copy-renews-an-old-key.md) · [S638](bug-s638-a-wrong-clock-outlasts-its-grant.md) · [S648](bug-s648-a-copy-grants-by-a-wrong-clock.md) · [S652](bug-s652-inquiries-show-a-forecast.md) |
| **Other broken promises** | [B201](bug-b201-rejoined-area-has-nothing-in-force.md) · [B202](bug-b202-ordinary-pypsa-networks.md) · [B203](bug-b203-status-names-an-unheard-version.md) · [B204](bug-b204-finished-run-listed-as-queued.md) · [B205](bug-b205-wait-for-the-clocks.md) · [B206](bug-b206-rejected-what-if-starts.md) · [B207](bug-b207-repeated-ticket.md) · [B208](bug-b208-only-a-thousand-runs.md) · [B209](bug-b209-a-fourth-exception.md) · [B210](bug-b210-pages-omit-reasons.md) · [B211](bug-b211-undelivered-renewal.md) · [B212](bug-b212-a-removed-limits-past.md) · [B213](bug-b213-roll-by-hand-as-intraday.md) · [B323](bug-b323-order-of-runs.md) · [B331](bug-b331-consent-never-used-up.md) · [B397](bug-b397-frozen-areas-without-prices.md) · [B434](bug-b434-a-negative-version.md) · [B446](bug-b446-harmless-titles-were-rejected.md) · [B461](bug-b461-repeated-consents-kept.md) · [B462](bug-b462-voids-for-one-standing-vote.md) · [B473](bug-b473-texts-name-an-unheard-version.md) · [KB1](bug-kb1-sealed-shadow-prices.md) · [KB2](bug-kb2-new-leader-counts-afresh.md) · [KB3](bug-kb3-relief-outlasts-improving.md) · [KB4](bug-kb4-what-ifs-that-start-over.md) · [KB6](bug-kb6-calls-for-a-replica.md) · [KB8](bug-kb8-no-tie-is-a-contingency.md) · [KB9](bug-kb9-the-iec-document-is-untried.md) · [B496](bug-b496-a-reader-waits-in-silence.md) · [B497](bug-b497-a-title-with-an-issuer.md) · [B506](bug-b506-levels-of-an-own-model.md) · [B513](bug-b513-text-that-is-not-utf8.md) · [B519](bug-b519-a-worker-in-a-pipeline.md) · [B532](bug-b532-levels-a-period-late.md) · [B543](bug-b543-an-absent-plan-differs-between-versions.md) · [B551](bug-b551-dated-backups-fill-the-disk.md) · [B554](bug-b554-half-a-restore.md) · [B555](bug-b555-load-before-revise.md) · [B556](bug-b556-a-reader-skips-a-plan-that-is-being-made.md) · [B562](bug-b562-a-run-of-a-deleted-scenario-in-the-fault-check.md) · [B571](bug-b571-a-partial-admission-looks-whole.md) · [B573](bug-b573-a-blind-revocation-and-a-stopped-worker.md) · [B579](bug-b579-an-abandoned-check.md) · [B565](bug-b565-a-notice-hid-outdated.md) · [B598](bug-b598-a-past-limit-hides-a-new-ramp.md) · [B607](bug-b607-the-suite-fills-a-disk.md) · [B611](bug-b611-in-force-after-a-revoked-vote.md) · [B612](bug-b612-advice-without-the-levels.md) · [B613](bug-b613-archived-runs-are-not-listed.md) · [B609](bug-b609-admission-after-a-stop.md) · [B626](bug-b626-rival-of-a-cut-off-area.md) · [B620](bug-b620-a-lakes-river-raises-outage.md) · [B632](bug-b632-slow-engine-lacks-prices.md) · [B636](bug-b636-a-false-fingerprint-in-a-persons-folder.md) · [B637](bug-b637-slots-missed-in-an-outage-raise-no-alert.md) · [B641](bug-b641-negative-deadline.md) · [B642](bug-b642-long-scenario-name.md) · [B643](bug-b643-twin-file-merged.md) · [B650](bug-b650-a-tripped-store-charges-in-a-kept-period.md) · [B651](bug-b651-a-unit-named-like-shedding.md) · [B657](bug-b657-status-names-no-version-after-a-restore.md) |

## Bugs of commit 5489f1a

A review of that commit found most of these. Each has a file that says how it showed, what caused it, how it was fixed, which test shows it and what
the fix cost. [The known issues](../README.md#known-issues) are those that are still open. See also [the checks of the promises](promise-checks.md),
[the verdicts on the tests that changed](changed-tests.md), [the limits that have no fix](limits-without-a-fix.md) and [what the corrections cost the main job](cost-of-the-corrections.md).

| | |
|---|---|
| **Lost data** | [L1](bug-l1-unshared-archive.md) · [L2](bug-l2-late-copies.md) · [L3](bug-l3-backups.md) · [L4](bug-l4-group-identity.md) · [L5](bug-l5-damage-spread.md) · [L6](bug-l6-over-twice.md) · [L7](bug-l7-outages-dropped-by-a-load.md) · [L8](bug-l8-operators-patch.md) · [L9](bug-l9-unreadable-plan.md) · [L10](bug-l10-monitoring-token.md) · [L11](bug-l11-generate-overwrites.md) · [L12](bug-l12-compaction-past-the-manifest.md) · [L13](bug-l13-void-acknowledged-version.md) · [L14](bug-l14-backups-without-the-archive.md) · [L15](bug-l15-uncommitted-tail-and-lost-keys.md) · [L18](bug-l18-wrong-area-blamed.md) · [L19](bug-l19-one-witness-of-the-first-version.md) · [L20](bug-l20-late-scenario.md) · [L21](bug-l21-copy-of-a-plan.md) · [L22](bug-l22-backup-over-a-link.md) · [L26](bug-l26-replica-over-a-worker.md) · [L27](bug-l27-patch-without-a-start.md) · [L28](bug-l28-recorded-outage-made-stated.md) · [L29](bug-l29-grant-over-a-key.md) · [L31](bug-l31-deleted-plan-in-a-backup.md) · [L32](bug-l32-undated-outages-dated.md) · [L30](bug-l30-ties-of-a-lost-plan.md) |
| **Wrong answers** | [W1](bug-w1-carried-state.md) · [W2](bug-w2-kept-initial.md) · [W3](bug-w3-early-trip.md) · [W4](bug-w4-planned-descent.md) · [W5](bug-w5-prices-of-kept-flows.md) · [W6](bug-w6-kept-flows-and-ramps.md) · [W7](bug-w7-status-2.md) · [W8](bug-w8-model-files.md) · [W9](bug-w9-pypsa-plans.md) · [W10](bug-w10-false-proofs.md) · [W11](bug-w11-check-changes-the-plan.md) · [W12](bug-w12-outage-before-the-first-version.md) · [W13](bug-w13-returned-and-expelled-areas.md) · [W13a](bug-w13a-old-disks.md) · [W14](bug-w14-false-reasons.md) · [W15](bug-w15-false-pictures.md) · [W16](bug-w16-two-writers.md) · [W17](bug-w17-engines-stop-too-soon.md) · [W18](bug-w18-odd-units-and-grids.md) · [W28](bug-w28-malformed-base.md) · [W29](bug-w29-surplus-called-a-shortage.md) · [W35](bug-w35-price-of-a-scarce-hour.md) · [W37](bug-w37-limits-of-kept-periods.md) · [W38](bug-w38-gap-of-a-recovered-version.md) · [W39](bug-w39-matpower-files.md) · [W40](bug-w40-rounded-bounds.md) · [W41](bug-w41-prices-near-a-step.md) · [W43](bug-w43-lost-plan-called-no-version.md) · [W46](bug-w46-false-bounds-beside-odd-units.md) · [W47](bug-w47-bounds-of-programs.md) · [W48](bug-w48-idle-unit-taken-for-tripped.md) · [W49](bug-w49-output-moved-down.md) · [W54](bug-w54-returning-area.md) · [W55](bug-w55-lost-level.md) · [W56](bug-w56-plan-of-a-withdrawn-proposal.md) · [W57](bug-w57-tie-outage-after-a-roll-back.md) · [W58](bug-w58-must-run-between-outages.md) · [W59](bug-w59-forced-return.md) · [W60](bug-w60-misspelt-json-fields.md) · [W61](bug-w61-egret-angles.md) · [W62](bug-w62-prices-of-an-overtaken-what-if.md) · [W63](bug-w63-aligned-plan-after-a-roll-back.md) · [W50](bug-w50-open-run-undoes-going-back.md) · [W51](bug-w51-narrowing-taken-for-a-trip.md) · [W64](bug-w64-outage-within-kept-periods.md) · [W65](bug-w65-expelled-while-switched-off.md) · [W66](bug-w66-kept-plan-of-a-removed-unit.md) · [W67](bug-w67-initial-state-without-times.md) · [W68](bug-w68-version-served-before-the-first-term.md) |
| **Hangs and crashes** | [H1](bug-h1-endless-calculation.md) · [H2](bug-h2-certificate-names.md) · [H3](bug-h3-hung-disk.md) · [H4](bug-h4-one-bad-disk-at-a-restart.md) · [H5](bug-h5-restoring-a-finished-run.md) · [H6](bug-h6-ramp-with-a-reactance.md) · [H7](bug-h7-outage-without-down-time.md) · [H8](bug-h8-dead-or-hung-solver.md) · [H9](bug-h9-quick-engine-beside-a-slow-area.md) · [H10](bug-h10-pricing-without-end.md) · [H11](bug-h11-unreadable-archive-stops-a-new-area.md) · [H12](bug-h12-false-complaints.md) · [H13](bug-h13-unguarded-reads.md) · [H14](bug-h14-large-store.md) · [H15](bug-h15-on-for-ever.md) · [H16](bug-h16-start-race.md) · [H17](bug-h17-unexplained-failures.md) · [H18](bug-h18-small-hangs.md) · [H19](bug-h19-random-studies-that-are-refused.md) · [H28](bug-h28-solver-hangs-while-loading.md) · [H29](bug-h29-what-if-repeats-an-error.md) · [H30](bug-h30-flows-that-were-not-numbers.md) · [H32](bug-h32-engines-without-ties.md) · [H35](bug-h35-restore-after-areas-left.md) · [H36](bug-h36-second-restore-of-a-void-version.md) · [H33](bug-h33-several-archived-files-that-hang.md) · [H34](bug-h34-free-units-and-dear-shedding.md) |
| **Security and privacy** | [S1](bug-s1-code-from-a-study.md) · [S2](bug-s2-offers-need-consent.md) · [S3](bug-s3-revoked-workers.md) · [S4](bug-s4-messages-to-a-gateway.md) · [S5](bug-s5-checks-beyond-the-limits.md) · [S6](bug-s6-enrolling-again.md) · [S7](bug-s7-audit-log.md) · [S8](bug-s8-card-size.md) · [S9](bug-s9-log-out.md) · [S10](bug-s10-other-areas-ties.md) · [S11](bug-s11-revocations-through-restarts.md) · [S12](bug-s12-unfinished-messages.md) · [S13](bug-s13-residuals-and-restores.md) · [S14](bug-s14-open-runs-and-blame.md) · [S17](bug-s17-role-in-a-grant.md) · [S20](bug-s20-digest-of-flows.md) · [S21](bug-s21-revoked-key-certified-again.md) · [S22](bug-s22-probes-beyond-the-limits.md) · [S23](bug-s23-other-areas-leaders.md) · [S24](bug-s24-logins-after-a-restore.md) |
| **Other broken promises** | [B1](bug-b1-tomorrows-model.md) · [B2](bug-b2-revise-without-ties.md) · [B3](bug-b3-status-without-files.md) · [B4](bug-b4-number-of-periods.md) · [B5](bug-b5-solver-gives-up.md) · [B6](bug-b6-what-ifs-without-a-seat.md) · [B7](bug-b7-key-turned-away.md) · [B8](bug-b8-small-shortage-across-many-ties.md) · [B9](bug-b9-down-misses-nodes.md) · [B10](bug-b10-cancellations-uncounted.md) · [B11](bug-b11-conform-warns.md) · [B12](bug-b12-present-period.md) · [B13](bug-b13-hopeless-run-blocks-a-later-one.md) · [B14](bug-b14-horizon-moved.md) · [B15](bug-b15-three-small-gaps.md) · [B16](bug-b16-hand-over-under-loss.md) · [B17](bug-b17-what-ifs-began-again.md) · [B18](bug-b18-egret-start-up-categories.md) · [B19](bug-b19-dead-and-crashed.md) · [B20](bug-b20-what-ifs-on-a-saturated-machine.md) · [B23](bug-b23-restarts-under-overload.md) · [B25](bug-b25-stop-in-an-election.md) · [B26](bug-b26-outages-for-a-queued-what-if.md) · [B33](bug-b33-what-if-plan-on-one-word.md) · [B34](bug-b34-relaxation-without-a-result.md) · [B35](bug-b35-round-trips-before-a-refusal.md) · [B38](bug-b38-load-after-a-new-store.md) · [B39](bug-b39-no-json-from-a-hung-command.md) · [B40](bug-b40-two-shares-added-up.md) · [B41](bug-b41-status-and-accepted-ties.md) · [B42](bug-b42-ignored-options.md) · [B49](bug-b49-slow-to-stop.md) · [B50](bug-b50-starved-in-time-slices.md) · [B52](bug-b52-child-that-an-engine-waits-for.md) · [B53](bug-b53-ration-before-the-first-slice.md) · [B54](bug-b54-publishing-runs-behind-what-ifs.md) · [B55](bug-b55-long-call-dropped-again-and-again.md) · [B56](bug-b56-owner-left-in-the-background.md) · [B57](bug-b57-an-ends-first-step.md) · [B63](bug-b63-change-of-solver.md) · [B66](bug-b66-refutation-reported-as-a-new-start.md) · [B70](bug-b70-check-of-an-earlier-plan.md) · [B71](bug-b71-egret-raised-minimum.md) · [B72](bug-b72-many-renewals.md) · [B73](bug-b73-status-2-without-a-message.md) · [B74](bug-b74-extended-model.md) · [B67](bug-b67-interrupted-load-of-a-used-store.md) · [B68](bug-b68-huge-market-flows.md) · [B77](bug-b77-ctrl-c-hangs.md) · [B75](bug-b75-identity-after-a-roll-back.md) · [B76](bug-b76-periods-of-an-own-file.md) · [B78](bug-b78-must-run-unit-that-cannot-start.md) · [B79](bug-b79-traceback-of-an-orphan.md) |
| **Faults in the tests** | [T1](bug-t1-time-of-the-fault-tests.md) · [T2](bug-t2-flip-lost-to-a-commit.md) · [T3](bug-t3-unsteady-tests.md) · [T4](bug-t4-blind-spots.md) · [T5](bug-t5-eased-workloads.md) · [T8](bug-t8-wide-excuses.md) · [T9](bug-t9-planted-bugs.md) · [T10](bug-t10-a-commands-lost-bound.md) · [T11](bug-t11-survived-panics.md) · [T15](bug-t15-port-held-by-a-child.md) · [T16](bug-t16-last-round-of-a-trace.md) · [T17](bug-t17-last-line-of-a-history.md) |
