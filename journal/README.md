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
| **The proof** | [The long runs](final-proof.md) · [The figures](final-figures.md) · [Slow areas among sixty](sixty-areas.md) · [A short manual](short-manual.md) · [A worker that waited for ever](bugs/h38-worker-that-waits-for-ever.md) · [Power cuts](power-cuts.md) · [A thousand nodes](thousand-nodes.md) |
| **Real areas and borders** | [Stores and losses](stores-and-losses.md) · [N-1 security](network-security.md) · [Shared limits](shared-limits.md) · [Translating PyPSA](pypsa-translation.md) |

## Bugs of commit a60cfe41

Numbers from 301 were found while the others were being fixed, some of them in those fixes. The rules that replaced the guesses are in
[what a folder descends from](what-a-folder-descends-from.md), [reading a forecast](reading-a-forecast.md), [frozen plans](frozen-plans.md), [when to stop](when-to-stop.md),
[a store's account](store-account.md), [final levels](final-levels.md) and [the replicas' word](the-replicas-word.md).
See also [checks that see](checks-that-see.md), [how the fixes were checked together](checking-the-fixes.md), [the long checks](the-long-checks.md),
[scouting](scouting.md), [a rule for each procedure](a-rule-for-each-procedure.md) and [news for an area's page](news-for-an-areas-page.md).

| | |
|---|---|
| **Lost data** | [L201](bugs/l201-restored-gateway-changes-plans.md) · [L202](bugs/l202-old-copy-undoes-a-first-load.md) · [L203](bugs/l203-tomorrows-folder-undoes-todays.md) · [L204](bugs/l204-load-brings-back-an-outage.md) · [L205](bugs/l205-old-copy-brings-back-a-patch.md) · [L206](bugs/l206-old-copy-at-the-same-path.md) · [L207](bugs/l207-saved-patch-is-overwritten.md) · [L208](bugs/l208-backup-over-another-file.md) · [L209](bugs/l209-restore-beside-a-majority.md) · [L302](bugs/l302-saved-model-cannot-be-loaded.md) · [L327](bugs/l327-upgrade-ends-a-trip.md) · [L347](bugs/l347-own-result-in-next-roll.md) · [L361](bugs/l361-vote-before-a-missed-plan.md) · [L396](bugs/l396-renamed-folder.md) · [L398](bugs/l398-a-drill-prunes-real-backups.md) · [L426](bugs/l426-an-archive-without-its-first-version.md) · [L438](bugs/l438-one-new-file-vouches-for-all.md) · [KL2](bugs/kl2-what-ifs-since-the-backup.md) · [KL3](bugs/kl3-private-plan-is-lost.md) · [KL4](bugs/kl4-second-identity.md) · [KL5](bugs/kl5-trials-disk-at-the-upgrade.md) · [L502](bugs/l502-a-patch-with-recorded-outages.md) · [L503](bugs/l503-an-equal-file-is-no-descent.md) · [L511](bugs/l511-two-whole-revisions-at-once.md) · [L552](bugs/l552-half-a-copy-before-the-upgrade.md) · [L563](bugs/l563-a-key-after-a-second-restore.md) · [L564](bugs/l564-replace-and-outages-never-had.md) · [L596](bugs/l596-a-backup-sweeps-a-users-file.md) · [L624](bugs/l624-an-undo-takes-an-earlier-copy.md) · [L622](bugs/l622-slow-clock-drops-a-measurement.md) |
| **Wrong answers** | [W201](bugs/w201-failed-tail-voted-again.md) · [W202](bugs/w202-held-roll-on-a-revoked-vote.md) · [W203](bugs/w203-periods-never-confirmed.md) · [W204](bugs/w204-tail-breaks-a-ramp.md) · [W205](bugs/w205-held-after-a-restore.md) · [W206](bugs/w206-held-area-rewrites-the-past.md) · [W207](bugs/w207-replan-for-the-wrong-vote.md) · [W208](bugs/w208-return-during-a-replan.md) · [W209](bugs/w209-prices-of-another-plan.md) · [W210](bugs/w210-patch-lands-on-another-day.md) · [W211](bugs/w211-span-read-as-an-offset.md) · [W212](bugs/w212-unit-is-dropped.md) · [W213](bugs/w213-csv-freezes-a-default.md) · [W214](bugs/w214-period-counts-from-another-day.md) · [W215](bugs/w215-quote-swallows-rows.md) · [W216](bugs/w216-times-from-a-remark.md) · [W217](bugs/w217-roll-loses-a-measurement.md) · [W218](bugs/w218-old-measurement-makes-water.md) · [W219](bugs/w219-wide-ties.md) · [W220](bugs/w220-widened-limit.md) · [W221](bugs/w221-shadow-prices-and-ramps.md) · [W222](bugs/w222-lossy-zones.md) · [W223](bugs/w223-ties-matched-by-name.md) · [W224](bugs/w224-pypsa-trips-at-once.md) · [W225](bugs/w225-budget-counts-cyclic-storage.md) · [W226](bugs/w226-roll-refills-a-model-store.md) · [W227](bugs/w227-pypsa-on-through-an-outage.md) · [W228](bugs/w228-line-outage-under-pypsa.md) · [W229](bugs/w229-outage-of-a-shared-name.md) · [W230](bugs/w230-unoptimised-capacity.md) · [W231](bugs/w231-falling-revisions.md) · [W232](bugs/w232-iec-series-change-their-meaning.md) · [W233](bugs/w233-stale-next-roll.md) · [W234](bugs/w234-outage-in-kept-periods.md) · [W235](bugs/w235-two-readers-of-times.md) · [W236](bugs/w236-explanation-denies-a-version.md) · [W237](bugs/w237-archived-shadow-prices.md) · [W238](bugs/w238-committed-slots-listed-as-missed.md) · [W239](bugs/w239-status-without-a-plan.md) · [W240](bugs/w240-no-limit-alarm.md) · [W241](bugs/w241-green-while-an-area-would-decline.md) · [W242](bugs/w242-wrong-limit-hours-and-signs.md) · [W243](bugs/w243-state-after-an-unread-roll.md) · [W244](bugs/w244-neighbours-plan.md) · [W245](bugs/w245-rebuilt-records.md) · [W246](bugs/w246-short-deadline.md) · [W247](bugs/w247-hurried-standard.md) · [W248](bugs/w248-shedding-beside-an-engine.md) · [W249](bugs/w249-time-header-is-ignored.md) · [W250](bugs/w250-daily-rows-miss-the-clock-change.md) · [W251](bugs/w251-overload-that-has-gone.md) · [W301](bugs/w301-pypsa-outage-by-time.md) · [W303](bugs/w303-objective-variable.md) · [W305](bugs/w305-write-area-drops-times.md) · [W306](bugs/w306-gap-refills-stores.md) · [W307](bugs/w307-restore-refills-pypsa-stores.md) · [W308](bugs/w308-no-outage-alarm-for-pypsa.md) · [W309](bugs/w309-hourly-variables.md) · [W310](bugs/w310-status-passes-a-short-own-file.md) · [W311](bugs/w311-rows-priced-without-losses.md) · [W313](bugs/w313-report-of-a-delivery-day.md) · [W315](bugs/w315-readmitted-area.md) · [W316](bugs/w316-open-run-in-a-backup.md) · [W317](bugs/w317-old-plan-with-new-files.md) · [W318](bugs/w318-fast-clock-hides-an-outage.md) · [W322](bugs/w322-periods-after-a-restore.md) · [W325](bugs/w325-pypsa-returns-early.md) · [W326](bugs/w326-pypsa-never-ramps-down.md) · [W329](bugs/w329-no-alarm-for-a-restored-gateway.md) · [W332](bugs/w332-slot-plans-passed-hours.md) · [W333](bugs/w333-stated-level-forgotten.md) · [W335](bugs/w335-leaving-witness.md) · [W337](bugs/w337-what-ifs-clear-refused.md) · [W338](bugs/w338-export-of-an-undone-roll.md) · [W339](bugs/w339-new-pypsa-unit-skips-its-start.md) · [W350](bugs/w350-windy-day-empties-a-reservoir.md) · [W360](bugs/w360-plan-for-later-files.md) · [W362](bugs/w362-replan-trips-in-mid-horizon.md) · [W363](bugs/w363-followed-tail-forgotten.md) · [W364](bugs/w364-replan-before-the-cut.md) · [W370](bugs/w370-reopened-periods.md) · [W381](bugs/w381-twins-in-every-area.md) · [W384](bugs/w384-peak-load-counts-as-shedding.md) · [W386](bugs/w386-roll-still-refills.md) · [W388](bugs/w388-span-ends-before-it-begins.md) · [W389](bugs/w389-overlapping-spans-read-as-offsets.md) · [W390](bugs/w390-zone-in-a-title.md) · [W391](bugs/w391-first-block-taken-for-a-title.md) · [W399](bugs/w399-level-of-a-day-later.md) · [W400](bugs/w400-running-sum-refills.md) · [W401](bugs/w401-gap-renews-a-budget.md) · [W402](bugs/w402-gap-refills-an-own-store.md) · [W403](bugs/w403-dated-cycle-chooses-anew.md) · [W404](bugs/w404-going-alone-is-negative.md) · [W405](bugs/w405-status-restated-the-rules.md) · [W407](bugs/w407-change-of-format-refills.md) · [W408](bugs/w408-rows-of-another-day.md) · [W409](bugs/w409-one-pypsa-series-ends-early.md) · [W410](bugs/w410-gap-restarts-units.md) · [W412](bugs/w412-followed-plan-lost-when-a-roll-is-undone.md) · [W413](bugs/w413-a-witness-that-went-back-too.md) · [W414](bugs/w414-an-outdated-plan-was-followed.md) · [W415](bugs/w415-a-late-plan-rewrote-the-past.md) · [W416](bugs/w416-a-run-that-spans-a-cut.md) · [W417](bugs/w417-a-new-tail-was-never-followed.md) · [W418](bugs/w418-a-restore-dropped-the-followed-plan.md) · [W419](bugs/w419-an-unreadable-plan-was-followed.md) · [W420](bugs/w420-a-gap-forgot-the-followed-plan.md) · [W421](bugs/w421-a-new-limit-in-kept-periods.md) · [W422](bugs/w422-a-lowered-ramp.md) · [W423](bugs/w423-a-total-beside-other-terms.md) · [W424](bugs/w424-upgrade-counts-twice.md) · [W425](bugs/w425-gap-refills-a-cycle.md) · [W428](bugs/w428-a-load-confirms-what-it-had-replaced.md) · [W436](bugs/w436-a-void-without-a-vote.md) · [W440](bugs/w440-outage-on-a-mistaken-horizon.md) · [W442](bugs/w442-needless-reserve-blocks-a-stop.md) · [W443](bugs/w443-share-of-infinity.md) · [W444](bugs/w444-more-limits-on-an-areas-page.md) · [W445](bugs/w445-a-title-with-two-zones.md) · [W447](bugs/w447-units-after-a-followed-tail.md) · [W448](bugs/w448-cascade-is-drained.md) · [W450](bugs/w450-river-is-written-off.md) · [W451](bugs/w451-capacity-taken-for-the-opening.md) · [W454](bugs/w454-yesterdays-measurement.md) · [W455](bugs/w455-a-silent-areas-leaving.md) · [W456](bugs/w456-an-empty-version.md) · [W457](bugs/w457-give-up-on-the-second-try.md) · [W463](bugs/w463-the-worker-ignored-a-followed-tail.md) · [W464](bugs/w464-a-tail-of-another-plan.md) · [W465](bugs/w465-a-returned-area-follows-its-version.md) · [W468](bugs/w468-a-slack-taken-for-a-total.md) · [W469](bugs/w469-a-slack-gave-a-dear-schedule.md) · [W470](bugs/w470-a-held-tie-named-as-out.md) · [W471](bugs/w471-an-engine-beside-a-twin.md) · [W476](bugs/w476-gap-starts-a-cold-unit.md) · [W477](bugs/w477-lake-behind-a-tunnel.md) · [W478](bugs/w478-shed-beside-a-second-turbine.md) · [W479](bugs/w479-total-hides-a-store.md) · [W480](bugs/w480-dated-cycle-chooses-anew.md) · [W481](bugs/w481-river-with-a-token-cost.md) · [W482](bugs/w482-withdrawn-measurement-comes-back.md) · [W483](bugs/w483-kw-in-capitals.md) · [W485](bugs/w485-closed-tie-moves-the-grid.md) · [W486](bugs/w486-a-tail-only-caps-a-level.md) · [KW1](bugs/kw1-private-plan-changes-the-past.md) · [KW2](bugs/kw2-plans-far-from-their-targets.md) · [KW3](bugs/kw3-firm-targets-shed-load.md) · [KW4](bugs/kw4-negative-prices-and-losses.md) · [KW5](bugs/kw5-wide-gaps-on-public-grids.md) · [KW6](bugs/kw6-quick-engine-with-a-wide-gap.md) · [KW7](bugs/kw7-big-m-in-an-equation.md) · [KW8](bugs/kw8-store-after-a-plan-without-marks.md) · [KW9](bugs/kw9-prices-without-duals.md) · [KW10](bugs/kw10-a-drills-backup.md) · [KW11](bugs/kw11-cancellation-lowers-the-round.md) · [KW12](bugs/kw12-what-an-areas-page-missed.md) · [KW13](bugs/kw13-three-old-disks.md) · [KW14](bugs/kw14-clocks-that-are-wrong-alike.md) · [KW15](bugs/kw15-check-and-outages.md) · [W491](bugs/w491-only-one-period-is-carried.md) · [W492](bugs/w492-a-named-output-is-not-carried.md) · [W499](bugs/w499-a-capacity-gave-way.md) · [W500](bugs/w500-a-fixed-first-level.md) · [W501](bugs/w501-a-running-sum-with-a-hole.md) · [W505](bugs/w505-a-budgets-name.md) · [W508](bugs/w508-files-that-no-leader-saw.md) · [W512](bugs/w512-a-day-as-of-a-part.md) · [W514](bugs/w514-a-tail-carries-an-old-past.md) · [W520](bugs/w520-a-title-passes-for-an-issuer.md) · [W522](bugs/w522-a-lost-water-value.md) · [W523](bugs/w523-limits-by-an-old-opening.md) · [W524](bugs/w524-water-outlasts-a-gap.md) · [W530](bugs/w530-two-totals.md) · [W531](bugs/w531-negative-periods.md) · [W534](bugs/w534-a-withdrawn-measurement-counted.md) · [W537](bugs/w537-charged-in-an-outage-before-a-return.md) · [W538](bugs/w538-added-store-emptied-on-a-return.md) · [W539](bugs/w539-charged-by-a-tail-in-an-outage.md) · [W542](bugs/w542-a-zone-in-brackets.md) · [W545](bugs/w545-off-each-morning-is-no-trip.md) · [W550](bugs/w550-an-absent-areas-report-mixes-prices.md) · [W557](bugs/w557-measurements-after-an-upgrade.md) · [W558](bugs/w558-stored-counters.md) · [W559](bugs/w559-output-with-shared-names.md) · [W575](bugs/w575-a-day-in-a-pytz-zone.md) · [W577](bugs/w577-matpower-tables-that-are-not-run.md) · [W586](bugs/w586-a-counted-measurement-counts-again.md) · [W587](bugs/w587-a-budget-recounted-by-todays-file.md) · [W589](bugs/w589-an-efficiency-passes-for-a-measurement.md) · [W590](bugs/w590-a-lapsed-set-point-holds-back-water.md) · [W603](bugs/w603-a-false-net-export-for-a-day.md) · [W610](bugs/w610-tables-that-are-never-set.md) · [W614](bugs/w614-a-new-day-lifts-a-derating.md) · [W616](bugs/w616-slow-clock-invents-a-past.md) · [W617](bugs/w617-slow-clock-backdates-files.md) · [W628](bugs/w628-a-grid-bus-passes-for-a-forebay.md) · [W629](bugs/w629-a-final-number-by-another-periods-row.md) · [W619](bugs/w619-a-tripped-store-holds-the-reserve.md) · [W621](bugs/w621-two-meanings-of-cut-off.md) · [W623](bugs/w623-own-shedding-reported-as-none.md) · [W625](bugs/w625-a-vote-rests-on-an-own-solvers-shedding.md) · [W633](bugs/w633-a-spill-stays-in-the-lake.md) · [W631](bugs/w631-first-start-moves-outages.md) · [W639](bugs/w639-a-stalled-gateway-counted-as-cut-off.md) · [W640](bugs/w640-a-follower-that-alone-is-cut-off.md) · [W644](bugs/w644-an-agenda-ended-a-cut.md) · [W645](bugs/w645-midnight-moves-an-outage.md) · [W646](bugs/w646-shedding-behind-a-line.md) · [W647](bugs/w647-shedding-beside-a-dearer-slack.md) · [W653](bugs/w653-slow-links-counted-as-a-cut.md) · [W656](bugs/w656-shedding-in-kw-goes-unseen.md) |
| **Hangs and crashes** | [H37](bugs/h37-a-lone-coordinator-restarts-in-an-absence.md) · [H201](bugs/h201-half-returned-area.md) · [H202](bugs/h202-stuck-run-holds-back-another.md) · [H203](bugs/h203-maintenance-from-midnight.md) · [H204](bugs/h204-roll-to-the-last-period.md) · [H205](bugs/h205-vote-after-a-removed-tie.md) · [H206](bugs/h206-revocation-hits-the-wrong-run.md) · [H207](bugs/h207-outage-makes-a-load-conflict.md) · [H208](bugs/h208-store-cannot-be-refilled.md) · [H209](bugs/h209-pypsa-cannot-return.md) · [H210](bugs/h210-pypsa-cycle-cannot-close.md) · [H211](bugs/h211-pypsa-neither-stops-nor-trips.md) · [H212](bugs/h212-opening-variable-never-past.md) · [H213](bugs/h213-twin-blocks-a-removal.md) · [H214](bugs/h214-egret-without-units.md) · [H215](bugs/h215-unread-version-in-the-archive.md) · [H216](bugs/h216-report-on-a-repeat.md) · [H217](bugs/h217-follow-after-a-move.md) · [H218](bugs/h218-rotation-from-the-first-backup.md) · [H219](bugs/h219-interrupted-founding.md) · [H220](bugs/h220-engines-alone.md) · [H221](bugs/h221-constant-runs-out.md) · [H222](bugs/h222-identical-units.md) · [H304](bugs/h304-longer-model-without-times.md) · [H312](bugs/h312-line-out-beside-a-program.md) · [H314](bugs/h314-period-of-the-file.md) · [H320](bugs/h320-failed-sync-at-a-start.md) · [H321](bugs/h321-limit-of-a-joining-area.md) · [H324](bugs/h324-passing-read-errors.md) · [H328](bugs/h328-a-lost-plan-needs-a-third-day.md) · [H330](bugs/h330-reading-without-the-coordinator.md) · [H336](bugs/h336-archive-that-has-lost-versions.md) · [H340](bugs/h340-derated-pypsa-unit.md) · [H343](bugs/h343-founding-machine-replaced.md) · [H345](bugs/h345-moves-with-a-stale-folder.md) · [H348](bugs/h348-passed-hours-that-need-a-store.md) · [H349](bugs/h349-second-run-with-an-own-solver.md) · [H382](bugs/h382-sketches-alone.md) · [H383](bugs/h383-twins-refuse-a-feasible-hour.md) · [H385](bugs/h385-consistent-roll-refused.md) · [H387](bugs/h387-least-level-stops-every-run.md) · [H392](bugs/h392-scenario-hides-usual-values.md) · [H393](bugs/h393-usual-limits-taken-for-an-old-file.md) · [H395](bugs/h395-new-folder-of-public-files.md) · [H406](bugs/h406-derated-storage-unit.md) · [H411](bugs/h411-opening-without-a-period.md) · [H427](bugs/h427-a-backup-that-revokes-its-replica.md) · [H431](bugs/h431-a-rotation-strands-peoples-folders.md) · [H432](bugs/h432-no-start-after-expelling-the-service.md) · [H433](bugs/h433-a-moved-replica-keeps-its-port.md) · [H435](bugs/h435-a-longer-file-breaks-a-csv-scenario.md) · [H441](bugs/h441-task-of-the-wrong-size.md) · [H449](bugs/h449-model-store-at-its-floor.md) · [H452](bugs/h452-ramp-across-a-gap.md) · [H453](bugs/h453-rolls-without-a-store.md) · [H459](bugs/h459-what-ifs-counted-twice.md) · [H460](bugs/h460-the-mark-of-an-empty-archive.md) · [H466](bugs/h466-no-hold-while-a-version-awaits-its-plan.md) · [H467](bugs/h467-a-hard-tail-ended-the-vote.md) · [H474](bugs/h474-the-eve-revokes-the-whole-vote.md) · [H475](bugs/h475-gap-bars-a-running-unit.md) · [H487](bugs/h487-like-units-at-a-short-deadline.md) · [H488](bugs/h488-garbage-condemns-a-sound-store.md) · [KH1](bugs/kh1-cycle-of-pages.md) · [KH2](bugs/kh2-a-solar-day-of-sixty-areas.md) · [KH3](bugs/kh3-three-slow-areas-among-sixty.md) · [KH4](bugs/kh4-sixty-twins.md) · [KH5](bugs/kh5-a-vote-without-a-tail.md) · [KH6](bugs/kh6-leaders-change-beside-what-ifs.md) · [KH7](bugs/kh7-busy-cores.md) · [KH8](bugs/kh8-solvers-load-after-a-restart.md) · [KH9](bugs/kh9-shared-limits-beside-a-slow-area.md) · [KH11](bugs/kh11-slow-engine-with-a-weak-bound.md) · [KH12](bugs/kh12-restore-and-an-areas-archive.md) · [KH14](bugs/kh14-a-ramp-in-the-archive.md) · [KH15](bugs/kh15-renewal-of-an-unused-key.md) · [KH17](bugs/kh17-no-checkpoint-fits.md) · [KH18](bugs/kh18-no-limit-on-memory.md) · [KH19](bugs/kh19-dives-outlast-short-slots.md) · [KH20](bugs/kh20-an-area-in-a-loop.md) · [KH21](bugs/kh21-a-vote-covers-one-roll.md) · [KH22](bugs/kh22-a-wrong-clock-and-a-dead-replica.md) · [KH23](bugs/kh23-no-archive-by-default.md) · [KH24](bugs/kh24-a-looping-solver.md) · [KH25](bugs/kh25-one-dispatcher-fills-the-queue.md) · [KH26](bugs/kh26-an-endless-calculation.md) · [KH27](bugs/kh27-gateway-replicas-do-not-relay.md) · [KH28](bugs/kh28-a-restore-and-a-silent-area.md) · [H489](bugs/h489-a-timetable-that-ran-ahead.md) · [H494](bugs/h494-superseded-cuts-off-a-worker.md) · [H495](bugs/h495-a-drills-folder.md) · [H504](bugs/h504-a-lake-that-is-out.md) · [H507](bugs/h507-leftovers-in-a-network.md) · [H509](bugs/h509-what-if-blocks-a-missed-plan.md) · [H510](bugs/h510-what-ifs-and-a-joining-area.md) · [H515](bugs/h515-a-slow-area-creeps.md) · [H516](bugs/h516-a-dropped-move-is-finished.md) · [H517](bugs/h517-a-spared-key-is-not-renewed.md) · [H535](bugs/h535-a-limit-keeps-its-price.md) · [H521](bugs/h521-ctrl-c-leaves-a-worker.md) · [H525](bugs/h525-a-models-ramp-across-a-gap.md) · [H526](bugs/h526-both-ends-fixed.md) · [H527](bugs/h527-output-from-before-an-outage.md) · [H528](bugs/h528-a-trip-at-midnight.md) · [H529](bugs/h529-series-pass-for-lakes.md) · [H536](bugs/h536-an-opening-needs-a-number.md) · [H533](bugs/h533-set-points-at-a-lake-that-is-out.md) · [H540](bugs/h540-conflicts-over-kept-outages.md) · [H541](bugs/h541-pricing-swings-beside-slow-ramps.md) · [H544](bugs/h544-refused-for-other-ties.md) · [H547](bugs/h547-a-blind-revocation-and-a-stopped-replica.md) · [H549](bugs/h549-no-hold-after-the-day-changes.md) · [H553](bugs/h553-rescue-from-a-full-disk.md) · [H560](bugs/h560-a-revision-that-a-program-cannot-plan.md) · [H561](bugs/h561-a-day-with-a-reversed-tie.md) · [H566](bugs/h566-a-level-above-a-cut-capacity.md) · [H576](bugs/h576-void-numbers-end-the-list.md) · [H578](bugs/h578-a-backup-on-a-disk-of-the-documented-size.md) · [H580](bugs/h580-undoing-a-half-switched-upgrade.md) · [H581](bugs/h581-a-clearing-computes-nan.md) · [H583](bugs/h583-a-follower-waits-for-a-worker.md) · [H582](bugs/h582-small-shortage-in-a-loop.md) · [H584](bugs/h584-a-follower-cannot-pass-many-void-numbers.md) · [H585](bugs/h585-a-damaged-run-file-stops-archiving.md) · [H588](bugs/h588-a-day-of-an-area-that-has-left.md) · [H591](bugs/h591-a-renewed-revoked-key-is-the-newest.md) · [H593](bugs/h593-a-backup-grants-too-low-a-generation.md) · [H595](bugs/h595-a-copys-card-raises-a-generation.md) · [H597](bugs/h597-a-store-on-its-own-volume.md) · [H599](bugs/h599-a-pond-with-a-set-point.md) · [H600](bugs/h600-lost-versions-hide-the-newest.md) · [H601](bugs/h601-the-last-day-of-an-area.md) · [H602](bugs/h602-a-follower-cannot-pass-many-lost-versions.md) · [H604](bugs/h604-a-day-behind-a-lost-version.md) · [H605](bugs/h605-late-slots-hold-back-a-run.md) · [H606](bugs/h606-tampered-answers-make-fixing-panic.md) · [H615](bugs/h615-a-refusal-hangs-a-pool.md) · [H618](bugs/h618-hung-gateway-never-absent.md) · [H608](bugs/h608-long-calls-begin-again.md) · [H630](bugs/h630-a-final-level-stops-a-forecast.md) · [H627](bugs/h627-slow-link-outlasts-an-effect.md) · [H634](bugs/h634-a-probe-taken-for-a-plan.md) · [H635](bugs/h635-a-restore-overfills-the-store.md) · [H649](bugs/h649-slow-disk-is-never-absent.md) · [H654](bugs/h654-a-grant-names-too-many.md) · [H655](bugs/h655-a-name-ends-a-vote.md) |
| **Security and privacy** | [S201](bugs/s201-workers-of-a-replaced-machine.md) · [S202](bugs/s202-explanations-from-memory.md) · [S203](bugs/s203-consents-after-a-restore.md) · [S204](bugs/s204-expelled-area-still-votes.md) · [S205](bugs/s205-old-copy-undoes-an-expulsion.md) · [S206](bugs/s206-first-backup-tells-nobody.md) · [S341](bugs/s341-superseded-revokes-the-new-key.md) · [S342](bugs/s342-key-seen-by-one-replica.md) · [S344](bugs/s344-blind-first-command.md) · [S346](bugs/s346-move-from-the-machine-itself.md) · [S429](bugs/s429-a-restore-drops-a-partners-card.md) · [S430](bugs/s430-an-upgraded-replica-has-no-machine.md) · [S437](bugs/s437-a-retirement-undoes-a-revocation.md) · [S439](bugs/s439-a-later-card-takes-a-revocation-back.md) · [S458](bugs/s458-a-silent-areas-quota.md) · [S472](bugs/s472-scouting-shows-idle-prices.md) · [S484](bugs/s484-a-followed-revocation-is-taken-back.md) · [KS2](bugs/ks2-cancelled-runs-and-the-cap.md) · [KS3](bugs/ks3-a-hidden-vote.md) · [KS4](bugs/ks4-a-false-epoch.md) · [KS5](bugs/ks5-stores-are-not-encrypted.md) · [KS6](bugs/ks6-offers-to-an-area-without-any.md) · [KS7](bugs/ks7-revocations-stop-at-the-border.md) · [KS8](bugs/ks8-offers-after-a-withdrawn-consent.md) · [S493](bugs/s493-a-blind-revocation.md) · [S498](bugs/s498-an-open-page-shows.md) · [S518](bugs/s518-a-revocation-under-a-used-serial.md) · [S546](bugs/s546-a-followed-retirement-is-undone.md) · [S548](bugs/s548-omitted-revocations-go-for-room.md) · [S567](bugs/s567-a-renewed-old-key-passes-for-the-new-one.md) · [S568](bugs/s568-a-waiting-revocation-is-reported-as-stored.md) · [S569](bugs/s569-a-revoked-key-of-the-same-generation.md) · [S570](bugs/s570-taken-revocations-miss-the-clients.md) · [S572](bugs/s572-an-admitted-retirement-is-undone.md) · [S574](bugs/s574-a-copys-card-lowers-a-generation.md) · [S592](bugs/s592-a-finished-revocation-does-not-ask-for-the-card.md) · [S594](bugs/s594-a-copy-renews-an-old-key.md) · [S638](bugs/s638-a-wrong-clock-outlasts-its-grant.md) · [S648](bugs/s648-a-copy-grants-by-a-wrong-clock.md) · [S652](bugs/s652-inquiries-show-a-forecast.md) |
| **Other broken promises** | [B201](bugs/b201-rejoined-area-has-nothing-in-force.md) · [B202](bugs/b202-ordinary-pypsa-networks.md) · [B203](bugs/b203-status-names-an-unheard-version.md) · [B204](bugs/b204-finished-run-listed-as-queued.md) · [B205](bugs/b205-wait-for-the-clocks.md) · [B206](bugs/b206-rejected-what-if-starts.md) · [B207](bugs/b207-repeated-ticket.md) · [B208](bugs/b208-only-a-thousand-runs.md) · [B209](bugs/b209-a-fourth-exception.md) · [B210](bugs/b210-pages-omit-reasons.md) · [B211](bugs/b211-undelivered-renewal.md) · [B212](bugs/b212-a-removed-limits-past.md) · [B213](bugs/b213-roll-by-hand-as-intraday.md) · [B323](bugs/b323-order-of-runs.md) · [B331](bugs/b331-consent-never-used-up.md) · [B397](bugs/b397-frozen-areas-without-prices.md) · [B434](bugs/b434-a-negative-version.md) · [B446](bugs/b446-harmless-titles-were-rejected.md) · [B461](bugs/b461-repeated-consents-kept.md) · [B462](bugs/b462-voids-for-one-standing-vote.md) · [B473](bugs/b473-texts-name-an-unheard-version.md) · [KB1](bugs/kb1-sealed-shadow-prices.md) · [KB2](bugs/kb2-new-leader-counts-afresh.md) · [KB3](bugs/kb3-relief-outlasts-improving.md) · [KB4](bugs/kb4-what-ifs-that-start-over.md) · [KB6](bugs/kb6-calls-for-a-replica.md) · [KB8](bugs/kb8-no-tie-is-a-contingency.md) · [KB9](bugs/kb9-the-iec-document-is-untried.md) · [B496](bugs/b496-a-reader-waits-in-silence.md) · [B497](bugs/b497-a-title-with-an-issuer.md) · [B506](bugs/b506-levels-of-an-own-model.md) · [B513](bugs/b513-text-that-is-not-utf8.md) · [B519](bugs/b519-a-worker-in-a-pipeline.md) · [B532](bugs/b532-levels-a-period-late.md) · [B543](bugs/b543-an-absent-plan-differs-between-versions.md) · [B551](bugs/b551-dated-backups-fill-the-disk.md) · [B554](bugs/b554-half-a-restore.md) · [B555](bugs/b555-load-before-revise.md) · [B556](bugs/b556-a-reader-skips-a-plan-that-is-being-made.md) · [B562](bugs/b562-a-run-of-a-deleted-scenario-in-the-fault-check.md) · [B571](bugs/b571-a-partial-admission-looks-whole.md) · [B573](bugs/b573-a-blind-revocation-and-a-stopped-worker.md) · [B579](bugs/b579-an-abandoned-check.md) · [B565](bugs/b565-a-notice-hid-outdated.md) · [B598](bugs/b598-a-past-limit-hides-a-new-ramp.md) · [B607](bugs/b607-the-suite-fills-a-disk.md) · [B611](bugs/b611-in-force-after-a-revoked-vote.md) · [B612](bugs/b612-advice-without-the-levels.md) · [B613](bugs/b613-archived-runs-are-not-listed.md) · [B609](bugs/b609-admission-after-a-stop.md) · [B626](bugs/b626-rival-of-a-cut-off-area.md) · [B620](bugs/b620-a-lakes-river-raises-outage.md) · [B632](bugs/b632-slow-engine-lacks-prices.md) · [B636](bugs/b636-a-false-fingerprint-in-a-persons-folder.md) · [B637](bugs/b637-slots-missed-in-an-outage-raise-no-alert.md) · [B641](bugs/b641-negative-deadline.md) · [B642](bugs/b642-long-scenario-name.md) · [B643](bugs/b643-twin-file-merged.md) · [B650](bugs/b650-a-tripped-store-charges-in-a-kept-period.md) · [B651](bugs/b651-a-unit-named-like-shedding.md) · [B657](bugs/b657-status-names-no-version-after-a-restore.md) |

## Bugs of commit 5489f1a

A review of that commit found most of these. Each has a file that says how it showed, what caused it, how it was fixed, which test shows it and what
the fix cost. [The known issues](../README.md#known-issues) are those that are still open. See also [the checks of the promises](promise-checks.md),
[the verdicts on the tests that changed](changed-tests.md), [the limits that have no fix](limits-without-a-fix.md) and [what the corrections cost the main job](cost-of-the-corrections.md).

| | |
|---|---|
| **Lost data** | [L1](bugs/l1-unshared-archive.md) · [L2](bugs/l2-late-copies.md) · [L3](bugs/l3-backups.md) · [L4](bugs/l4-group-identity.md) · [L5](bugs/l5-damage-spread.md) · [L6](bugs/l6-over-twice.md) · [L7](bugs/l7-outages-dropped-by-a-load.md) · [L8](bugs/l8-operators-patch.md) · [L9](bugs/l9-unreadable-plan.md) · [L10](bugs/l10-monitoring-token.md) · [L11](bugs/l11-generate-overwrites.md) · [L12](bugs/l12-compaction-past-the-manifest.md) · [L13](bugs/l13-void-acknowledged-version.md) · [L14](bugs/l14-backups-without-the-archive.md) · [L15](bugs/l15-uncommitted-tail-and-lost-keys.md) · [L18](bugs/l18-wrong-area-blamed.md) · [L19](bugs/l19-one-witness-of-the-first-version.md) · [L20](bugs/l20-late-scenario.md) · [L21](bugs/l21-copy-of-a-plan.md) · [L22](bugs/l22-backup-over-a-link.md) · [L26](bugs/l26-replica-over-a-worker.md) · [L27](bugs/l27-patch-without-a-start.md) · [L28](bugs/l28-recorded-outage-made-stated.md) · [L29](bugs/l29-grant-over-a-key.md) · [L31](bugs/l31-deleted-plan-in-a-backup.md) · [L32](bugs/l32-undated-outages-dated.md) · [L30](bugs/l30-ties-of-a-lost-plan.md) |
| **Wrong answers** | [W1](bugs/w1-carried-state.md) · [W2](bugs/w2-kept-initial.md) · [W3](bugs/w3-early-trip.md) · [W4](bugs/w4-planned-descent.md) · [W5](bugs/w5-prices-of-kept-flows.md) · [W6](bugs/w6-kept-flows-and-ramps.md) · [W7](bugs/w7-status-2.md) · [W8](bugs/w8-model-files.md) · [W9](bugs/w9-pypsa-plans.md) · [W10](bugs/w10-false-proofs.md) · [W11](bugs/w11-check-changes-the-plan.md) · [W12](bugs/w12-outage-before-the-first-version.md) · [W13](bugs/w13-returned-and-expelled-areas.md) · [W13a](bugs/w13a-old-disks.md) · [W14](bugs/w14-false-reasons.md) · [W15](bugs/w15-false-pictures.md) · [W16](bugs/w16-two-writers.md) · [W17](bugs/w17-engines-stop-too-soon.md) · [W18](bugs/w18-odd-units-and-grids.md) · [W28](bugs/w28-malformed-base.md) · [W29](bugs/w29-surplus-called-a-shortage.md) · [W35](bugs/w35-price-of-a-scarce-hour.md) · [W37](bugs/w37-limits-of-kept-periods.md) · [W38](bugs/w38-gap-of-a-recovered-version.md) · [W39](bugs/w39-matpower-files.md) · [W40](bugs/w40-rounded-bounds.md) · [W41](bugs/w41-prices-near-a-step.md) · [W43](bugs/w43-lost-plan-called-no-version.md) · [W46](bugs/w46-false-bounds-beside-odd-units.md) · [W47](bugs/w47-bounds-of-programs.md) · [W48](bugs/w48-idle-unit-taken-for-tripped.md) · [W49](bugs/w49-output-moved-down.md) · [W54](bugs/w54-returning-area.md) · [W55](bugs/w55-lost-level.md) · [W56](bugs/w56-plan-of-a-withdrawn-proposal.md) · [W57](bugs/w57-tie-outage-after-a-roll-back.md) · [W58](bugs/w58-must-run-between-outages.md) · [W59](bugs/w59-forced-return.md) · [W60](bugs/w60-misspelt-json-fields.md) · [W61](bugs/w61-egret-angles.md) · [W62](bugs/w62-prices-of-an-overtaken-what-if.md) · [W63](bugs/w63-aligned-plan-after-a-roll-back.md) · [W50](bugs/w50-open-run-undoes-going-back.md) · [W51](bugs/w51-narrowing-taken-for-a-trip.md) · [W64](bugs/w64-outage-within-kept-periods.md) · [W65](bugs/w65-expelled-while-switched-off.md) · [W66](bugs/w66-kept-plan-of-a-removed-unit.md) · [W67](bugs/w67-initial-state-without-times.md) · [W68](bugs/w68-version-served-before-the-first-term.md) |
| **Hangs and crashes** | [H1](bugs/h1-endless-calculation.md) · [H2](bugs/h2-certificate-names.md) · [H3](bugs/h3-hung-disk.md) · [H4](bugs/h4-one-bad-disk-at-a-restart.md) · [H5](bugs/h5-restoring-a-finished-run.md) · [H6](bugs/h6-ramp-with-a-reactance.md) · [H7](bugs/h7-outage-without-down-time.md) · [H8](bugs/h8-dead-or-hung-solver.md) · [H9](bugs/h9-quick-engine-beside-a-slow-area.md) · [H10](bugs/h10-pricing-without-end.md) · [H11](bugs/h11-unreadable-archive-stops-a-new-area.md) · [H12](bugs/h12-false-complaints.md) · [H13](bugs/h13-unguarded-reads.md) · [H14](bugs/h14-large-store.md) · [H15](bugs/h15-on-for-ever.md) · [H16](bugs/h16-start-race.md) · [H17](bugs/h17-unexplained-failures.md) · [H18](bugs/h18-small-hangs.md) · [H19](bugs/h19-random-studies-that-are-refused.md) · [H28](bugs/h28-solver-hangs-while-loading.md) · [H29](bugs/h29-what-if-repeats-an-error.md) · [H30](bugs/h30-flows-that-were-not-numbers.md) · [H32](bugs/h32-engines-without-ties.md) · [H35](bugs/h35-restore-after-areas-left.md) · [H36](bugs/h36-second-restore-of-a-void-version.md) · [H33](bugs/h33-several-archived-files-that-hang.md) · [H34](bugs/h34-free-units-and-dear-shedding.md) |
| **Security and privacy** | [S1](bugs/s1-code-from-a-study.md) · [S2](bugs/s2-offers-need-consent.md) · [S3](bugs/s3-revoked-workers.md) · [S4](bugs/s4-messages-to-a-gateway.md) · [S5](bugs/s5-checks-beyond-the-limits.md) · [S6](bugs/s6-enrolling-again.md) · [S7](bugs/s7-audit-log.md) · [S8](bugs/s8-card-size.md) · [S9](bugs/s9-log-out.md) · [S10](bugs/s10-other-areas-ties.md) · [S11](bugs/s11-revocations-through-restarts.md) · [S12](bugs/s12-unfinished-messages.md) · [S13](bugs/s13-residuals-and-restores.md) · [S14](bugs/s14-open-runs-and-blame.md) · [S17](bugs/s17-role-in-a-grant.md) · [S20](bugs/s20-digest-of-flows.md) · [S21](bugs/s21-revoked-key-certified-again.md) · [S22](bugs/s22-probes-beyond-the-limits.md) · [S23](bugs/s23-other-areas-leaders.md) · [S24](bugs/s24-logins-after-a-restore.md) |
| **Other broken promises** | [B1](bugs/b1-tomorrows-model.md) · [B2](bugs/b2-revise-without-ties.md) · [B3](bugs/b3-status-without-files.md) · [B4](bugs/b4-number-of-periods.md) · [B5](bugs/b5-solver-gives-up.md) · [B6](bugs/b6-what-ifs-without-a-seat.md) · [B7](bugs/b7-key-turned-away.md) · [B8](bugs/b8-small-shortage-across-many-ties.md) · [B9](bugs/b9-down-misses-nodes.md) · [B10](bugs/b10-cancellations-uncounted.md) · [B11](bugs/b11-conform-warns.md) · [B12](bugs/b12-present-period.md) · [B13](bugs/b13-hopeless-run-blocks-a-later-one.md) · [B14](bugs/b14-horizon-moved.md) · [B15](bugs/b15-three-small-gaps.md) · [B16](bugs/b16-hand-over-under-loss.md) · [B17](bugs/b17-what-ifs-began-again.md) · [B18](bugs/b18-egret-start-up-categories.md) · [B19](bugs/b19-dead-and-crashed.md) · [B20](bugs/b20-what-ifs-on-a-saturated-machine.md) · [B23](bugs/b23-restarts-under-overload.md) · [B25](bugs/b25-stop-in-an-election.md) · [B26](bugs/b26-outages-for-a-queued-what-if.md) · [B33](bugs/b33-what-if-plan-on-one-word.md) · [B34](bugs/b34-relaxation-without-a-result.md) · [B35](bugs/b35-round-trips-before-a-refusal.md) · [B38](bugs/b38-load-after-a-new-store.md) · [B39](bugs/b39-no-json-from-a-hung-command.md) · [B40](bugs/b40-two-shares-added-up.md) · [B41](bugs/b41-status-and-accepted-ties.md) · [B42](bugs/b42-ignored-options.md) · [B49](bugs/b49-slow-to-stop.md) · [B50](bugs/b50-starved-in-time-slices.md) · [B52](bugs/b52-child-that-an-engine-waits-for.md) · [B53](bugs/b53-ration-before-the-first-slice.md) · [B54](bugs/b54-publishing-runs-behind-what-ifs.md) · [B55](bugs/b55-long-call-dropped-again-and-again.md) · [B56](bugs/b56-owner-left-in-the-background.md) · [B57](bugs/b57-an-ends-first-step.md) · [B63](bugs/b63-change-of-solver.md) · [B66](bugs/b66-refutation-reported-as-a-new-start.md) · [B70](bugs/b70-check-of-an-earlier-plan.md) · [B71](bugs/b71-egret-raised-minimum.md) · [B72](bugs/b72-many-renewals.md) · [B73](bugs/b73-status-2-without-a-message.md) · [B74](bugs/b74-extended-model.md) · [B67](bugs/b67-interrupted-load-of-a-used-store.md) · [B68](bugs/b68-huge-market-flows.md) · [B77](bugs/b77-ctrl-c-hangs.md) · [B75](bugs/b75-identity-after-a-roll-back.md) · [B76](bugs/b76-periods-of-an-own-file.md) · [B78](bugs/b78-must-run-unit-that-cannot-start.md) · [B79](bugs/b79-traceback-of-an-orphan.md) |
| **Faults in the tests** | [T1](bugs/t1-time-of-the-fault-tests.md) · [T2](bugs/t2-flip-lost-to-a-commit.md) · [T3](bugs/t3-unsteady-tests.md) · [T4](bugs/t4-blind-spots.md) · [T5](bugs/t5-eased-workloads.md) · [T8](bugs/t8-wide-excuses.md) · [T9](bugs/t9-planted-bugs.md) · [T10](bugs/t10-a-commands-lost-bound.md) · [T11](bugs/t11-survived-panics.md) · [T15](bugs/t15-port-held-by-a-child.md) · [T16](bugs/t16-last-round-of-a-trace.md) · [T17](bugs/t17-last-line-of-a-history.md) |
