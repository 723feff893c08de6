# Single bugs

Each file here has one bug: how it showed, its cause, and its fix.
[The journal's index](../README.md#kinds-of-bug) has a page for each large kind, which is the better place to begin.
The open ones are in [the known issues](../../README.md#known-issues).

## Bugs of commit 33868b8a

Numbers from 2701 were found while the others were being fixed, some of them in those fixes.

| | |
|---|---|
| **Lost data** | [L2155](l2155-load-undoes-going-back.md) · [L2202](l2202-withdrawal-after-the-horizon.md) · [L2204](l2204-missed-versions-revision.md) · [L2210](l2210-repair-deletes-yesterdays-outage.md) · [L2256](l2256-status-passed-without-the-archive.md) · [L2260](l2260-one-file-voided-its-neighbours.md) · [L2404](l2404-withdrawn-correction.md) · [L2405](l2405-repaired-trip-forgotten.md) · [L2409](l2409-outage-discards-the-adopted-tail.md) · [L2704](l2704-going-back-loses-an-adoption.md) · [L2706](l2706-going-back-forgets-statements.md) · [L2725](l2725-a-second-table-drops-a-scenarios-first.md) · [L2744](l2744-backup-dropped-intact-files.md) · [L2745](l2745-refill-dropped-intact-files.md) · [L2748](l2748-refill-gave-up-unasked.md) · [L2800](l2800-backup-during-a-refill.md) · [L2904](l2904-upgrade-forgets-a-stores-outage.md) · [L2905](l2905-pruning-by-age.md) · [L2910](l2910-taking-back-deletes-a-trip.md) · [L2961](l2961-a-load-after-fetching-a-version.md) |
| **Wrong answers** | [W920](w920-a-slow-black-box-is-not-searched.md) · [W1180](w1180-the-best-units-at-dear-flows.md) · [W1632](w1632-a-solar-day-beside-a-slow-area.md) · [W1691](w1691-a-noon-fixed-at-the-wrong-price.md) · [W1702](w1702-a-hard-window-is-dropped.md) · [W1711](w1711-a-far-pocket-in-a-hurry.md) · [W1720](w1720-a-search-stops-on-a-swollen-tolerance.md) · [W1761](w1761-a-wide-gap-hides-a-saving.md) · [W1801](w1801-a-sweep-outlasts-a-busy-machine.md) · [W2101](w2101-border-transformer.md) · [W2102](w2102-node-breaker-neighbour.md) · [W2103](w2103-outdated-boundary-set.md) · [W2104](w2104-two-lines-to-a-boundary-node.md) · [W2105](w2105-refresh-schedules-an-open-tie.md) · [W2106](w2106-raw-area-without-a-record.md) · [W2107](w2107-raw-switching-devices.md) · [W2108](w2108-raw-distributed-generation.md) · [W2109](w2109-raw-sections-ignored.md) · [W2110](w2110-raw-records-discarded.md) · [W2111](w2111-lightly-loaded-link.md) · [W2113](w2113-only-in-a-second-system.md) · [W2114](w2114-spare-line-at-an-x-node.md) · [W2115](w2115-archive-with-folders.md) · [W2116](w2116-several-hours.md) · [W2117](w2117-stated-link-capacity.md) · [W2118](w2118-emulating-links-limits.md) · [W2119](w2119-emptied-cells-of-a-store.md) · [W2120](w2120-row-that-only-derates.md) · [W2121](w2121-area-names-merge.md) · [W2151](w2151-baseline-sheds-for-a-final-level.md) · [W2152](w2152-baseline-misses-a-trip-in-kept-periods.md) · [W2153](w2153-baseline-ignores-a-measured-unit.md) · [W2154](w2154-baseline-loses-a-stores-correction.md) · [W2157](w2157-pypsa-baseline-gets-no-correction.md) · [W2160](w2160-baseline-judges-n1-alone.md) · [W2161](w2161-baseline-foresees-a-trip.md) · [W2201](w2201-trip-after-the-horizon.md) · [W2203](w2203-file-against-the-adopted-plan.md) · [W2205](w2205-trip-outside-the-horizon.md) · [W2206](w2206-first-run-ignores-a-store.md) · [W2207](w2207-missed-version-goes-back.md) · [W2209](w2209-adopted-plans-files.md) · [W2252](w2252-withdrawal-after-the-upgrade.md) · [W2253](w2253-upgrade-moves-an-outage.md) · [W2255](w2255-report-of-an-old-model-file.md) · [W2257](w2257-upgrade-revives-a-level.md) · [W2258](w2258-check-condemns-an-old-lapse.md) · [W2301](w2301-a-raised-tie-is-not-used.md) · [W2302](w2302-a-slack-unit-refills-a-store.md) · [W2304](w2304-a-scarce-morning-sets-the-tolerances.md) · [W2305](w2305-engines-keep-a-scarce-days-scale.md) · [W2306](w2306-the-safe-step-sheds.md) · [W2307](w2307-many-circuits-get-no-proof.md) · [W2401](w2401-later-measurement-ignored.md) · [W2402](w2402-measurement-cancels-a-later-trip.md) · [W2403](w2403-withdrawal-buries-the-true-state.md) · [W2406](w2406-shortened-stated-outage.md) · [W2407](w2407-trip-before-tomorrow.md) · [W2408](w2408-daily-outage-skips-a-day.md) · [W2410](w2410-store-beyond-empty-and-full.md) · [W2411](w2411-scenarios-measurement-outlasts-it.md) · [W2412](w2412-hold-across-a-measurement.md) · [W2413](w2413-back-to-states-something.md) · [W2414](w2414-ties-outage-recurs.md) · [W2415](w2415-file-against-measurement.md) · [W2416](w2416-store-without-a-plan.md) · [W2417](w2417-new-files-state-after-a-lapse.md) · [W2418](w2418-roll-moves-a-measurement.md) · [W2421](w2421-back-to-ends-a-check.md) · [W2422](w2422-repair-extends-an-old-outage.md) · [W2423](w2423-false-trip-cannot-be-undone.md) · [W2451](w2451-budget-in-a-patch.md) · [W2452](w2452-battery-charged-by-a-dead-link.md) · [W2453](w2453-store-made-cyclic.md) · [W2454](w2454-level-as-a-share.md) · [W2455](w2455-opening-fixed-by-a-row.md) · [W2456](w2456-row-between-opening-and-closing.md) · [W2457](w2457-derating-lifts-an-angle-limit.md) · [W2459](w2459-negative-opening.md) · [W2460](w2460-sums-in-a-lapse.md) · [W2461](w2461-opening-after-a-lapse.md) · [W2462](w2462-empty-pond.md) · [W2464](w2464-unoptimised-plant.md) · [W2469](w2469-made-committable.md) · [W2501](w2501-lowered-emergency-limit.md) · [W2502](w2502-check-and-rounded-load-shares.md) · [W2503](w2503-check-forgets-an-outage-after-two-holds.md) · [W2505](w2505-a-weak-tie-that-is-full.md) · [W2506](w2506-revocation-held-back.md) · [W2508](w2508-explain-prices-a-tie-that-is-out.md) · [W2509](w2509-check-counts-losses-twice.md) · [W2511](w2511-prices-without-an-exact-dispatch.md) · [W2559](w2559-partial-grid-replaced-the-whole.md) · [W2610](w2610-idle-units-hold-reserve.md) · [W2701](w2701-going-back-over-a-version.md) · [W2720](w2720-blank-rows-hide-counting-from-one.md) · [W2721](w2721-one-hour-limits-only-its-first-quarter.md) · [W2722](w2722-one-quarter-sets-the-whole-hour.md) · [W2723](w2723-half-hours-read-as-hours.md) · [W2724](w2724-few-long-rows-set-one-period-each.md) · [W2726](w2726-a-stores-level-is-averaged.md) · [W2728](w2728-a-naive-start-is-taken-for-utc.md) · [W2731](w2731-a-scenarios-table-freezes-other-series.md) · [W2736](w2736-a-footer-of-measurements-is-skipped.md) · [W2737](w2737-stated-options-are-ignored.md) · [W2750](w2750-second-withdrawal.md) · [W2761](w2761-frozen-prices-in-reopened-periods.md) · [W2821](w2821-shedding-in-place-of-a-start.md) · [W2840](w2840-forecast-moves-a-cycle.md) · [W2841](w2841-forecast-changes-a-sum.md) · [W2842](w2842-needless-spill.md) · [W2843](w2843-cyclic-after-an-upgrade.md) · [W2844](w2844-plant-added-before-saving.md) · [W2865](w2865-taken-back-without-times.md) · [W2866](w2866-measurements-and-budgets.md) · [W2867](w2867-dead-ends-and-an-older-grid.md) · [W2870](w2870-link-with-a-smoothing-reactor.md) · [W2871](w2871-cgmes-in-service.md) · [W2873](w2873-new-rating-after-a-daily-table.md) · [W2874](w2874-raw-cut-off.md) · [W2875](w2875-tie-with-a-dead-end.md) · [W2890](w2890-baseline-ignores-the-loop-law.md) · [W2898](w2898-an-update-beside-an-engine-is-dearer.md) · [W2899](w2899-a-slow-search-leaves-wide-caps.md) · [W2900](w2900-correcting-an-outages-times.md) · [W2903](w2903-trip-at-a-measurements-time.md) · [W2907](w2907-upgraded-outage-cannot-be-taken-back.md) · [W2908](w2908-cyclic-store-replayed-from-empty.md) · [W2911](w2911-taking-back-just-after-the-upgrade.md) · [W2912](w2912-a-maximum-of-zero.md) · [W2920](w2920-a-table-moves-a-scenarios-outage.md) · [W2924](w2924-patches-stay-without-a-word.md) · [W2925](w2925-one-odd-blank-row-hides-the-others.md) · [W2928](w2928-an-old-scenario-never-refreshes.md) · [W2929](w2929-doubted-versions-read-as-lost.md) · [W2932](w2932-check-condemns-a-kept-trip.md) · [W2940](w2940-a-measurement-comes-due.md) · [W2941](w2941-a-kept-plan-spills-new-inflow.md) · [W2950](w2950-a-refresh-replaces-a-tables-number.md) · [W2951](w2951-a-tie-that-is-not-in-service.md) · [W2953](w2953-a-dead-end-drops-edits.md) · [W2955](w2955-an-edit-after-an-outages-files.md) · [W2960](w2960-baseline-budget.md) · [W2972](w2972-a-later-file-undoes-a-restart.md) · [W2980](w2980-a-level-missed-on-an-ordinary-day.md) · [W3080](w3080-prices-beside-a-runaway.md) · [W3100](w3100-old-plans-with-a-store-invalid.md) · [W3101](w3101-first-pypsa-plan-after-a-lapse.md) · [W3102](w3102-a-pumped-stores-budget.md) · [W3140](w3140-an-edit-that-the-model-shared-was-lost.md) · [W3141](w3141-periods-that-no-table-set-did-not-follow.md) · [W3160](w3160-a-fixed-flows-table-outlived-a-join.md) · [W3161](w3161-a-neighbours-rating-became-an-edit.md) · [W3162](w3162-a-line-stayed-out-after-a-table.md) · [W3163](w3163-terminals-under-their-base-class.md) · [W3180](w3180-a-budgets-new-subject.md) · [W3181](w3181-a-corrected-rest-frees-a-budget.md) · [W3182](w3182-a-new-budget-gets-earlier-water.md) · [W3183](w3183-a-pypsa-lake-spills.md) · [W3184](w3184-a-first-emission-factor.md) · [W3185](w3185-drawn-water-is-forgiven.md) · [W3200](w3200-hurried-update-had-a-false-bound.md) · [W3202](w3202-hurried-update-shuns-cheaper-shedding.md) · [W3220](w3220-prices-beside-a-held-area.md) · [W3260](w3260-a-rest-behind-a-second-measurement.md) · [W3261](w3261-a-low-lake-goes-on-spilling.md) |
| **Hangs and crashes** | [H801](h801-model-after-a-lapse.md) · [H1004](h1004-a-folders-own-measurement.md) · [H1012](h1012-a-measurement-ahead-costs-the-tail.md) · [H1022](h1022-infinite-capacity.md) · [H1651](h1651-slow-neighbours-take-many-calls.md) · [H1652](h1652-a-pump-for-kilowatts.md) · [H1701](h1701-swinging-plans-outlast-the-deadline.md) · [H2112](h2112-idle-link-refused.md) · [H2122](h2122-dotted-paths.md) · [H2123](h2123-byte-order-mark.md) · [H2208](h2208-outage-as-the-link-returns.md) · [H2251](h2251-no-hold-after-the-upgrade.md) · [H2303](h2303-one-spike-hides-the-mismatch.md) · [H2420](h2420-outages-split-the-network.md) · [H2458](h2458-new-inflow-forecast.md) · [H2463](h2463-cycle-of-opening-levels.md) · [H2465](h2465-conform-and-a-surplus.md) · [H2466](h2466-twin-in-write-area.md) · [H2507](h2507-a-descent-beside-a-single-bus.md) · [H2510](h2510-check-prices-crashes-beside-two-held-areas.md) · [H2563](h2563-insecure-frozen-flows-crash-the-solver.md) · [H2705](h2705-hung-and-cut-off-leader.md) · [H2727](h2727-a-title-is-taken-for-measurements.md) · [H2730](h2730-blank-rows-are-taken-for-a-footer.md) · [H2734](h2734-single-precision-bound.md) · [H2738](h2738-program-and-a-removed-tie.md) · [H2739](h2739-twins-list.md) · [H2740](h2740-many-renewals.md) · [H2741](h2741-renewal-from-a-fast-clock.md) · [H2743](h2743-negative-reserve-after-the-upgrade.md) · [H2746](h2746-former-area-could-not-restore.md) · [H2747](h2747-interrupted-setup.md) · [H2780](h2780-a-past-study-cannot-roll.md) · [H2869](h2869-a-meshed-update-beside-a-slow-area-is-refused.md) · [H2872](h2872-a-boundary-file-for-each-border.md) · [H2901](h2901-no-measurement-after-a-mistaken-roll.md) · [H2909](h2909-no-taking-back-without-times.md) · [H2921](h2921-an-old-scenario-takes-no-measurements.md) · [H2926](h2926-an-hourly-column-beside-quarters.md) · [H2927](h2927-even-steps-among-blank-hours.md) · [H2930](h2930-old-mark-stopped-backups.md) · [H2931](h2931-fast-clock-locked-the-folder-out.md) · [H2952](h2952-one-hour-in-two-zones.md) · [H2954](h2954-a-merged-model-with-a-tie-not-in-service.md) · [H2970](h2970-a-hurried-update-is-refused.md) · [H3060](h3060-a-pump-that-drifts-apart.md) · [H3061](h3061-an-area-that-stays-short.md) · [H3201](h3201-hurried-update-that-must-shed.md) · [H3221](h3221-check-prices-fails-on-a-held-version.md) |
| **Security and privacy** | [S1081](s1081-old-folder-gives-its-store.md) · [S1082](s1082-clients-trusted-a-revoked-coordinator.md) · [S2504](s2504-equivalent-after-withdrawal.md) · [S2551](s2551-area-named-like-a-grid.md) · [S2552](s2552-scenario-name-left-the-folder.md) · [S2553](s2553-others-read-why-an-area-declined.md) · [S2554](s2554-readiness-showed-file-or-ties.md) · [S2555](s2555-full-area-read-who-was-short.md) · [S2556](s2556-revoked-machine-read-metrics.md) · [S2557](s2557-reader-ended-others-logins.md) · [S2558](s2558-waiting-call-outlasted-its-login.md) · [S2560](s2560-logged-out-login-read-again.md) · [S2561](s2561-readable-copy-of-an-import.md) · [S2562](s2562-absent-areas-equivalent.md) · [S2603](s2603-page-showed-whose-files-were-unusable.md) · [S2971](s2971-a-request-shows-who-sheds.md) · [S2973](s2973-alternatives-in-longer-studies.md) |
| **Other broken promises** | [B1610](b1610-older-import-put-back.md) · [B1740](b1740-missed-version-with-older-files.md) · [B2124](b2124-dead-transformer.md) · [B2125](b2125-false-differences-after-files.md) · [B2156](b2156-back-to-says-outages-changed.md) · [B2159](b2159-files-drops-the-grids-notes.md) · [B2254](b2254-backup-without-an-old-plan.md) · [B2259](b2259-unread-versions-stayed-so.md) · [B2362](b2362-1001-ties-pass-validate.md) · [B2419](b2419-repair-ends-a-daily-outage.md) · [B2424](b2424-closed-periods-without-a-warning.md) · [B2467](b2467-engines-output.md) · [B2468](b2468-known-key-and-deadline.md) · [B2601](b2601-readiness-misses-the-cap.md) · [B2602](b2602-readiness-misses-a-ramp.md) · [B2707](b2707-late-copy-of-an-adoption.md) · [B2729](b2729-the-client-raises-other-exceptions.md) · [B2732](b2732-scenario-lists-of-another-length.md) · [B2733](b2733-demand-in-watts-needs-no-replace.md) · [B2735](b2735-dropped-periods-are-no-change.md) · [B2742](b2742-folders-own-certificate.md) · [B2749](b2749-person-not-warned.md) · [B2822](b2822-three-slow-calls-in-an-unchanged-update.md) · [B2860](b2860-a-probe-that-hangs-up-spoils-the-log.md) · [B2891](b2891-slow-report-over-many-versions.md) · [B2892](b2892-smaller-faults-of-the-control-room.md) · [B2974](b2974-a-returned-area-skips-its-comparison.md) · [B3120](b3120-a-panic-in-meshed-updates.md) · [B3186](b3186-a-scenario-that-no-longer-fits.md) |
| **Found in the journal and the manual** | [U1](u1-template-copied-again.md) · [U2](u2-four-measurements.md) · [U3](u3-withdrawal-in-a-study-of-other-days.md) · [U7](u7-full-lake.md) · [U8](u8-a-heuristic-engine-loses-the-optimum.md) · [U10](u10-a-lines-limit-is-averaged.md) · [U11](u11-a-title-of-plain-words-moves-the-day.md) · [U20](u20-fixed-import-counted-as-a-saving.md) · [U22](u22-budget-counts-an-outage.md) · [U30](u30-swapped-carried-lines.md) · [U66](u66-revoked-group-of-one-served.md) |

## Bugs of commit a60cfe41

Numbers from 301 were found while the others were being fixed, some of them in those fixes. The rules that replaced the guesses are in
[what a folder descends from](../what-a-folder-descends-from.md), [reading a forecast](../reading-a-forecast.md), [frozen plans](../frozen-plans.md), [when to stop](../when-to-stop.md),
[a store's account](../store-account.md), [final levels](../final-levels.md) and [the replicas' word](../the-replicas-word.md).
See also [checks that see](../checks-that-see.md), [how the fixes were checked together](../checking-the-fixes.md), [the long checks](../the-long-checks.md),
[scouting](../scouting.md), [a rule for each procedure](../a-rule-for-each-procedure.md) and [news for an area's page](../news-for-an-areas-page.md).

| | |
|---|---|
| **Lost data** | [L201](l201-restored-gateway-changes-plans.md) · [L202](l202-old-copy-undoes-a-first-load.md) · [L203](l203-tomorrows-folder-undoes-todays.md) · [L204](l204-load-brings-back-an-outage.md) · [L205](l205-old-copy-brings-back-a-patch.md) · [L206](l206-old-copy-at-the-same-path.md) · [L207](l207-saved-patch-is-overwritten.md) · [L208](l208-backup-over-another-file.md) · [L209](l209-restore-beside-a-majority.md) · [L302](l302-saved-model-cannot-be-loaded.md) · [L327](l327-upgrade-ends-a-trip.md) · [L347](l347-own-result-in-next-roll.md) · [L361](l361-vote-before-a-missed-plan.md) · [L396](l396-renamed-folder.md) · [L398](l398-a-drill-prunes-real-backups.md) · [L426](l426-an-archive-without-its-first-version.md) · [L438](l438-one-new-file-vouches-for-all.md) · [KL2](kl2-what-ifs-since-the-backup.md) · [KL3](kl3-private-plan-is-lost.md) · [KL4](kl4-second-identity.md) · [KL5](kl5-trials-disk-at-the-upgrade.md) · [L502](l502-a-patch-with-recorded-outages.md) · [L503](l503-an-equal-file-is-no-descent.md) · [L511](l511-two-whole-revisions-at-once.md) · [L552](l552-half-a-copy-before-the-upgrade.md) · [L563](l563-a-key-after-a-second-restore.md) · [L564](l564-replace-and-outages-never-had.md) · [L596](l596-a-backup-sweeps-a-users-file.md) · [L624](l624-an-undo-takes-an-earlier-copy.md) · [L622](l622-slow-clock-drops-a-measurement.md) |
| **Wrong answers** | [W201](w201-failed-tail-voted-again.md) · [W202](w202-held-roll-on-a-revoked-vote.md) · [W203](w203-periods-never-confirmed.md) · [W204](w204-tail-breaks-a-ramp.md) · [W205](w205-held-after-a-restore.md) · [W206](w206-held-area-rewrites-the-past.md) · [W207](w207-replan-for-the-wrong-vote.md) · [W208](w208-return-during-a-replan.md) · [W209](w209-prices-of-another-plan.md) · [W210](w210-patch-lands-on-another-day.md) · [W211](w211-span-read-as-an-offset.md) · [W212](w212-unit-is-dropped.md) · [W213](w213-csv-freezes-a-default.md) · [W214](w214-period-counts-from-another-day.md) · [W215](w215-quote-swallows-rows.md) · [W216](w216-times-from-a-remark.md) · [W217](w217-roll-loses-a-measurement.md) · [W218](w218-old-measurement-makes-water.md) · [W219](w219-wide-ties.md) · [W220](w220-widened-limit.md) · [W221](w221-shadow-prices-and-ramps.md) · [W222](w222-lossy-zones.md) · [W223](w223-ties-matched-by-name.md) · [W224](w224-pypsa-trips-at-once.md) · [W225](w225-budget-counts-cyclic-storage.md) · [W226](w226-roll-refills-a-model-store.md) · [W227](w227-pypsa-on-through-an-outage.md) · [W228](w228-line-outage-under-pypsa.md) · [W229](w229-outage-of-a-shared-name.md) · [W230](w230-unoptimised-capacity.md) · [W231](w231-falling-revisions.md) · [W232](w232-iec-series-change-their-meaning.md) · [W233](w233-stale-next-roll.md) · [W234](w234-outage-in-kept-periods.md) · [W235](w235-two-readers-of-times.md) · [W236](w236-explanation-denies-a-version.md) · [W237](w237-archived-shadow-prices.md) · [W238](w238-committed-slots-listed-as-missed.md) · [W239](w239-status-without-a-plan.md) · [W240](w240-no-limit-alarm.md) · [W241](w241-green-while-an-area-would-decline.md) · [W242](w242-wrong-limit-hours-and-signs.md) · [W243](w243-state-after-an-unread-roll.md) · [W244](w244-neighbours-plan.md) · [W245](w245-rebuilt-records.md) · [W246](w246-short-deadline.md) · [W247](w247-hurried-standard.md) · [W248](w248-shedding-beside-an-engine.md) · [W249](w249-time-header-is-ignored.md) · [W250](w250-daily-rows-miss-the-clock-change.md) · [W251](w251-overload-that-has-gone.md) · [W301](w301-pypsa-outage-by-time.md) · [W303](w303-objective-variable.md) · [W305](w305-write-area-drops-times.md) · [W306](w306-gap-refills-stores.md) · [W307](w307-restore-refills-pypsa-stores.md) · [W308](w308-no-outage-alarm-for-pypsa.md) · [W309](w309-hourly-variables.md) · [W310](w310-status-passes-a-short-own-file.md) · [W311](w311-rows-priced-without-losses.md) · [W313](w313-report-of-a-delivery-day.md) · [W315](w315-readmitted-area.md) · [W316](w316-open-run-in-a-backup.md) · [W317](w317-old-plan-with-new-files.md) · [W318](w318-fast-clock-hides-an-outage.md) · [W322](w322-periods-after-a-restore.md) · [W325](w325-pypsa-returns-early.md) · [W326](w326-pypsa-never-ramps-down.md) · [W329](w329-no-alarm-for-a-restored-gateway.md) · [W332](w332-slot-plans-passed-hours.md) · [W333](w333-stated-level-forgotten.md) · [W335](w335-leaving-witness.md) · [W337](w337-what-ifs-clear-refused.md) · [W338](w338-export-of-an-undone-roll.md) · [W339](w339-new-pypsa-unit-skips-its-start.md) · [W350](w350-windy-day-empties-a-reservoir.md) · [W360](w360-plan-for-later-files.md) · [W362](w362-replan-trips-in-mid-horizon.md) · [W363](w363-followed-tail-forgotten.md) · [W364](w364-replan-before-the-cut.md) · [W370](w370-reopened-periods.md) · [W381](w381-twins-in-every-area.md) · [W384](w384-peak-load-counts-as-shedding.md) · [W386](w386-roll-still-refills.md) · [W388](w388-span-ends-before-it-begins.md) · [W389](w389-overlapping-spans-read-as-offsets.md) · [W390](w390-zone-in-a-title.md) · [W391](w391-first-block-taken-for-a-title.md) · [W399](w399-level-of-a-day-later.md) · [W400](w400-running-sum-refills.md) · [W401](w401-gap-renews-a-budget.md) · [W402](w402-gap-refills-an-own-store.md) · [W403](w403-dated-cycle-chooses-anew.md) · [W404](w404-going-alone-is-negative.md) · [W405](w405-status-restated-the-rules.md) · [W407](w407-change-of-format-refills.md) · [W408](w408-rows-of-another-day.md) · [W409](w409-one-pypsa-series-ends-early.md) · [W410](w410-gap-restarts-units.md) · [W412](w412-followed-plan-lost-when-a-roll-is-undone.md) · [W413](w413-a-witness-that-went-back-too.md) · [W414](w414-an-outdated-plan-was-followed.md) · [W415](w415-a-late-plan-rewrote-the-past.md) · [W416](w416-a-run-that-spans-a-cut.md) · [W417](w417-a-new-tail-was-never-followed.md) · [W418](w418-a-restore-dropped-the-followed-plan.md) · [W419](w419-an-unreadable-plan-was-followed.md) · [W420](w420-a-gap-forgot-the-followed-plan.md) · [W421](w421-a-new-limit-in-kept-periods.md) · [W422](w422-a-lowered-ramp.md) · [W423](w423-a-total-beside-other-terms.md) · [W424](w424-upgrade-counts-twice.md) · [W425](w425-gap-refills-a-cycle.md) · [W428](w428-a-load-confirms-what-it-had-replaced.md) · [W436](w436-a-void-without-a-vote.md) · [W440](w440-outage-on-a-mistaken-horizon.md) · [W442](w442-needless-reserve-blocks-a-stop.md) · [W443](w443-share-of-infinity.md) · [W444](w444-more-limits-on-an-areas-page.md) · [W445](w445-a-title-with-two-zones.md) · [W447](w447-units-after-a-followed-tail.md) · [W448](w448-cascade-is-drained.md) · [W450](w450-river-is-written-off.md) · [W451](w451-capacity-taken-for-the-opening.md) · [W454](w454-yesterdays-measurement.md) · [W455](w455-a-silent-areas-leaving.md) · [W456](w456-an-empty-version.md) · [W457](w457-give-up-on-the-second-try.md) · [W463](w463-the-worker-ignored-a-followed-tail.md) · [W464](w464-a-tail-of-another-plan.md) · [W465](w465-a-returned-area-follows-its-version.md) · [W468](w468-a-slack-taken-for-a-total.md) · [W469](w469-a-slack-gave-a-dear-schedule.md) · [W470](w470-a-held-tie-named-as-out.md) · [W471](w471-an-engine-beside-a-twin.md) · [W476](w476-gap-starts-a-cold-unit.md) · [W477](w477-lake-behind-a-tunnel.md) · [W478](w478-shed-beside-a-second-turbine.md) · [W479](w479-total-hides-a-store.md) · [W480](w480-dated-cycle-chooses-anew.md) · [W481](w481-river-with-a-token-cost.md) · [W482](w482-withdrawn-measurement-comes-back.md) · [W483](w483-kw-in-capitals.md) · [W485](w485-closed-tie-moves-the-grid.md) · [W486](w486-a-tail-only-caps-a-level.md) · [KW1](kw1-private-plan-changes-the-past.md) · [KW2](kw2-plans-far-from-their-targets.md) · [KW3](kw3-firm-targets-shed-load.md) · [KW4](kw4-negative-prices-and-losses.md) · [KW5](kw5-wide-gaps-on-public-grids.md) · [KW6](kw6-quick-engine-with-a-wide-gap.md) · [KW7](kw7-big-m-in-an-equation.md) · [KW8](kw8-store-after-a-plan-without-marks.md) · [KW9](kw9-prices-without-duals.md) · [KW10](kw10-a-drills-backup.md) · [KW11](kw11-cancellation-lowers-the-round.md) · [KW12](kw12-what-an-areas-page-missed.md) · [KW13](kw13-three-old-disks.md) · [KW14](kw14-clocks-that-are-wrong-alike.md) · [KW15](kw15-check-and-outages.md) · [W491](w491-only-one-period-is-carried.md) · [W492](w492-a-named-output-is-not-carried.md) · [W499](w499-a-capacity-gave-way.md) · [W500](w500-a-fixed-first-level.md) · [W501](w501-a-running-sum-with-a-hole.md) · [W505](w505-a-budgets-name.md) · [W508](w508-files-that-no-leader-saw.md) · [W512](w512-a-day-as-of-a-part.md) · [W514](w514-a-tail-carries-an-old-past.md) · [W520](w520-a-title-passes-for-an-issuer.md) · [W522](w522-a-lost-water-value.md) · [W523](w523-limits-by-an-old-opening.md) · [W524](w524-water-outlasts-a-gap.md) · [W530](w530-two-totals.md) · [W531](w531-negative-periods.md) · [W534](w534-a-withdrawn-measurement-counted.md) · [W537](w537-charged-in-an-outage-before-a-return.md) · [W538](w538-added-store-emptied-on-a-return.md) · [W539](w539-charged-by-a-tail-in-an-outage.md) · [W542](w542-a-zone-in-brackets.md) · [W545](w545-off-each-morning-is-no-trip.md) · [W550](w550-an-absent-areas-report-mixes-prices.md) · [W557](w557-measurements-after-an-upgrade.md) · [W558](w558-stored-counters.md) · [W559](w559-output-with-shared-names.md) · [W575](w575-a-day-in-a-pytz-zone.md) · [W577](w577-matpower-tables-that-are-not-run.md) · [W586](w586-a-counted-measurement-counts-again.md) · [W587](w587-a-budget-recounted-by-todays-file.md) · [W589](w589-an-efficiency-passes-for-a-measurement.md) · [W590](w590-a-lapsed-set-point-holds-back-water.md) · [W603](w603-a-false-net-export-for-a-day.md) · [W610](w610-tables-that-are-never-set.md) · [W614](w614-a-new-day-lifts-a-derating.md) · [W616](w616-slow-clock-invents-a-past.md) · [W617](w617-slow-clock-backdates-files.md) · [W628](w628-a-grid-bus-passes-for-a-forebay.md) · [W629](w629-a-final-number-by-another-periods-row.md) · [W619](w619-a-tripped-store-holds-the-reserve.md) · [W621](w621-two-meanings-of-cut-off.md) · [W623](w623-own-shedding-reported-as-none.md) · [W625](w625-a-vote-rests-on-an-own-solvers-shedding.md) · [W633](w633-a-spill-stays-in-the-lake.md) · [W631](w631-first-start-moves-outages.md) · [W639](w639-a-stalled-gateway-counted-as-cut-off.md) · [W640](w640-a-follower-that-alone-is-cut-off.md) · [W644](w644-an-agenda-ended-a-cut.md) · [W645](w645-midnight-moves-an-outage.md) · [W646](w646-shedding-behind-a-line.md) · [W647](w647-shedding-beside-a-dearer-slack.md) · [W653](w653-slow-links-counted-as-a-cut.md) · [W656](w656-shedding-in-kw-goes-unseen.md) |
| **Hangs and crashes** | [H37](h37-a-lone-coordinator-restarts-in-an-absence.md) · [H201](h201-half-returned-area.md) · [H202](h202-stuck-run-holds-back-another.md) · [H203](h203-maintenance-from-midnight.md) · [H204](h204-roll-to-the-last-period.md) · [H205](h205-vote-after-a-removed-tie.md) · [H206](h206-revocation-hits-the-wrong-run.md) · [H207](h207-outage-makes-a-load-conflict.md) · [H208](h208-store-cannot-be-refilled.md) · [H209](h209-pypsa-cannot-return.md) · [H210](h210-pypsa-cycle-cannot-close.md) · [H211](h211-pypsa-neither-stops-nor-trips.md) · [H212](h212-opening-variable-never-past.md) · [H213](h213-twin-blocks-a-removal.md) · [H214](h214-egret-without-units.md) · [H215](h215-unread-version-in-the-archive.md) · [H216](h216-report-on-a-repeat.md) · [H217](h217-follow-after-a-move.md) · [H218](h218-rotation-from-the-first-backup.md) · [H219](h219-interrupted-founding.md) · [H220](h220-engines-alone.md) · [H221](h221-constant-runs-out.md) · [H222](h222-identical-units.md) · [H304](h304-longer-model-without-times.md) · [H312](h312-line-out-beside-a-program.md) · [H314](h314-period-of-the-file.md) · [H320](h320-failed-sync-at-a-start.md) · [H321](h321-limit-of-a-joining-area.md) · [H324](h324-passing-read-errors.md) · [H328](h328-a-lost-plan-needs-a-third-day.md) · [H330](h330-reading-without-the-coordinator.md) · [H336](h336-archive-that-has-lost-versions.md) · [H340](h340-derated-pypsa-unit.md) · [H343](h343-founding-machine-replaced.md) · [H345](h345-moves-with-a-stale-folder.md) · [H348](h348-passed-hours-that-need-a-store.md) · [H349](h349-second-run-with-an-own-solver.md) · [H382](h382-sketches-alone.md) · [H383](h383-twins-refuse-a-feasible-hour.md) · [H385](h385-consistent-roll-refused.md) · [H387](h387-least-level-stops-every-run.md) · [H392](h392-scenario-hides-usual-values.md) · [H393](h393-usual-limits-taken-for-an-old-file.md) · [H395](h395-new-folder-of-public-files.md) · [H406](h406-derated-storage-unit.md) · [H411](h411-opening-without-a-period.md) · [H427](h427-a-backup-that-revokes-its-replica.md) · [H431](h431-a-rotation-strands-peoples-folders.md) · [H432](h432-no-start-after-expelling-the-service.md) · [H433](h433-a-moved-replica-keeps-its-port.md) · [H435](h435-a-longer-file-breaks-a-csv-scenario.md) · [H441](h441-task-of-the-wrong-size.md) · [H449](h449-model-store-at-its-floor.md) · [H452](h452-ramp-across-a-gap.md) · [H453](h453-rolls-without-a-store.md) · [H459](h459-what-ifs-counted-twice.md) · [H460](h460-the-mark-of-an-empty-archive.md) · [H466](h466-no-hold-while-a-version-awaits-its-plan.md) · [H467](h467-a-hard-tail-ended-the-vote.md) · [H474](h474-the-eve-revokes-the-whole-vote.md) · [H475](h475-gap-bars-a-running-unit.md) · [H487](h487-like-units-at-a-short-deadline.md) · [H488](h488-garbage-condemns-a-sound-store.md) · [KH1](kh1-cycle-of-pages.md) · [KH2](kh2-a-solar-day-of-sixty-areas.md) · [KH3](kh3-three-slow-areas-among-sixty.md) · [KH4](kh4-sixty-twins.md) · [KH5](kh5-a-vote-without-a-tail.md) · [KH6](kh6-leaders-change-beside-what-ifs.md) · [KH7](kh7-busy-cores.md) · [KH8](kh8-solvers-load-after-a-restart.md) · [KH9](kh9-shared-limits-beside-a-slow-area.md) · [KH11](kh11-slow-engine-with-a-weak-bound.md) · [KH12](kh12-restore-and-an-areas-archive.md) · [KH14](kh14-a-ramp-in-the-archive.md) · [KH15](kh15-renewal-of-an-unused-key.md) · [KH17](kh17-no-checkpoint-fits.md) · [KH18](kh18-no-limit-on-memory.md) · [KH19](kh19-dives-outlast-short-slots.md) · [KH20](kh20-an-area-in-a-loop.md) · [KH21](kh21-a-vote-covers-one-roll.md) · [KH22](kh22-a-wrong-clock-and-a-dead-replica.md) · [KH23](kh23-no-archive-by-default.md) · [KH24](kh24-a-looping-solver.md) · [KH25](kh25-one-dispatcher-fills-the-queue.md) · [KH26](kh26-an-endless-calculation.md) · [KH27](kh27-gateway-replicas-do-not-relay.md) · [KH28](kh28-a-restore-and-a-silent-area.md) · [H489](h489-a-timetable-that-ran-ahead.md) · [H494](h494-superseded-cuts-off-a-worker.md) · [H495](h495-a-drills-folder.md) · [H504](h504-a-lake-that-is-out.md) · [H507](h507-leftovers-in-a-network.md) · [H509](h509-what-if-blocks-a-missed-plan.md) · [H510](h510-what-ifs-and-a-joining-area.md) · [H515](h515-a-slow-area-creeps.md) · [H516](h516-a-dropped-move-is-finished.md) · [H517](h517-a-spared-key-is-not-renewed.md) · [H535](h535-a-limit-keeps-its-price.md) · [H521](h521-ctrl-c-leaves-a-worker.md) · [H525](h525-a-models-ramp-across-a-gap.md) · [H526](h526-both-ends-fixed.md) · [H527](h527-output-from-before-an-outage.md) · [H528](h528-a-trip-at-midnight.md) · [H529](h529-series-pass-for-lakes.md) · [H536](h536-an-opening-needs-a-number.md) · [H533](h533-set-points-at-a-lake-that-is-out.md) · [H540](h540-conflicts-over-kept-outages.md) · [H541](h541-pricing-swings-beside-slow-ramps.md) · [H544](h544-refused-for-other-ties.md) · [H547](h547-a-blind-revocation-and-a-stopped-replica.md) · [H549](h549-no-hold-after-the-day-changes.md) · [H553](h553-rescue-from-a-full-disk.md) · [H560](h560-a-revision-that-a-program-cannot-plan.md) · [H561](h561-a-day-with-a-reversed-tie.md) · [H566](h566-a-level-above-a-cut-capacity.md) · [H576](h576-void-numbers-end-the-list.md) · [H578](h578-a-backup-on-a-disk-of-the-documented-size.md) · [H580](h580-undoing-a-half-switched-upgrade.md) · [H581](h581-a-clearing-computes-nan.md) · [H583](h583-a-follower-waits-for-a-worker.md) · [H582](h582-small-shortage-in-a-loop.md) · [H584](h584-a-follower-cannot-pass-many-void-numbers.md) · [H585](h585-a-damaged-run-file-stops-archiving.md) · [H588](h588-a-day-of-an-area-that-has-left.md) · [H591](h591-a-renewed-revoked-key-is-the-newest.md) · [H593](h593-a-backup-grants-too-low-a-generation.md) · [H595](h595-a-copys-card-raises-a-generation.md) · [H597](h597-a-store-on-its-own-volume.md) · [H599](h599-a-pond-with-a-set-point.md) · [H600](h600-lost-versions-hide-the-newest.md) · [H601](h601-the-last-day-of-an-area.md) · [H602](h602-a-follower-cannot-pass-many-lost-versions.md) · [H604](h604-a-day-behind-a-lost-version.md) · [H605](h605-late-slots-hold-back-a-run.md) · [H606](h606-tampered-answers-make-fixing-panic.md) · [H615](h615-a-refusal-hangs-a-pool.md) · [H618](h618-hung-gateway-never-absent.md) · [H608](h608-long-calls-begin-again.md) · [H630](h630-a-final-level-stops-a-forecast.md) · [H627](h627-slow-link-outlasts-an-effect.md) · [H634](h634-a-probe-taken-for-a-plan.md) · [H635](h635-a-restore-overfills-the-store.md) · [H649](h649-slow-disk-is-never-absent.md) · [H654](h654-a-grant-names-too-many.md) · [H655](h655-a-name-ends-a-vote.md) · [H1780](h1780-a-worker-keeps-its-failed-requests.md) · [H1781](h1781-a-small-shortfall-in-a-large-area.md) |
| **Security and privacy** | [S201](s201-workers-of-a-replaced-machine.md) · [S202](s202-explanations-from-memory.md) · [S203](s203-consents-after-a-restore.md) · [S204](s204-expelled-area-still-votes.md) · [S205](s205-old-copy-undoes-an-expulsion.md) · [S206](s206-first-backup-tells-nobody.md) · [S341](s341-superseded-revokes-the-new-key.md) · [S342](s342-key-seen-by-one-replica.md) · [S344](s344-blind-first-command.md) · [S346](s346-move-from-the-machine-itself.md) · [S429](s429-a-restore-drops-a-partners-card.md) · [S430](s430-an-upgraded-replica-has-no-machine.md) · [S437](s437-a-retirement-undoes-a-revocation.md) · [S439](s439-a-later-card-takes-a-revocation-back.md) · [S458](s458-a-silent-areas-quota.md) · [S472](s472-scouting-shows-idle-prices.md) · [S484](s484-a-followed-revocation-is-taken-back.md) · [KS2](ks2-cancelled-runs-and-the-cap.md) · [KS3](ks3-a-hidden-vote.md) · [KS4](ks4-a-false-epoch.md) · [KS5](ks5-stores-are-not-encrypted.md) · [KS6](ks6-offers-to-an-area-without-any.md) · [KS7](ks7-revocations-stop-at-the-border.md) · [KS8](ks8-offers-after-a-withdrawn-consent.md) · [S493](s493-a-blind-revocation.md) · [S498](s498-an-open-page-shows.md) · [S518](s518-a-revocation-under-a-used-serial.md) · [S546](s546-a-followed-retirement-is-undone.md) · [S548](s548-omitted-revocations-go-for-room.md) · [S567](s567-a-renewed-old-key-passes-for-the-new-one.md) · [S568](s568-a-waiting-revocation-is-reported-as-stored.md) · [S569](s569-a-revoked-key-of-the-same-generation.md) · [S570](s570-taken-revocations-miss-the-clients.md) · [S572](s572-an-admitted-retirement-is-undone.md) · [S574](s574-a-copys-card-lowers-a-generation.md) · [S592](s592-a-finished-revocation-does-not-ask-for-the-card.md) · [S594](s594-a-copy-renews-an-old-key.md) · [S638](s638-a-wrong-clock-outlasts-its-grant.md) · [S648](s648-a-copy-grants-by-a-wrong-clock.md) · [S652](s652-inquiries-show-a-forecast.md) |
| **Other broken promises** | [B201](b201-rejoined-area-has-nothing-in-force.md) · [B202](b202-ordinary-pypsa-networks.md) · [B203](b203-status-names-an-unheard-version.md) · [B204](b204-finished-run-listed-as-queued.md) · [B205](b205-wait-for-the-clocks.md) · [B206](b206-rejected-what-if-starts.md) · [B207](b207-repeated-ticket.md) · [B208](b208-only-a-thousand-runs.md) · [B209](b209-a-fourth-exception.md) · [B210](b210-pages-omit-reasons.md) · [B211](b211-undelivered-renewal.md) · [B212](b212-a-removed-limits-past.md) · [B213](b213-roll-by-hand-as-intraday.md) · [B323](b323-order-of-runs.md) · [B331](b331-consent-never-used-up.md) · [B397](b397-frozen-areas-without-prices.md) · [B434](b434-a-negative-version.md) · [B446](b446-harmless-titles-were-rejected.md) · [B461](b461-repeated-consents-kept.md) · [B462](b462-voids-for-one-standing-vote.md) · [B473](b473-texts-name-an-unheard-version.md) · [KB1](kb1-sealed-shadow-prices.md) · [KB2](kb2-new-leader-counts-afresh.md) · [KB3](kb3-relief-outlasts-improving.md) · [KB4](kb4-what-ifs-that-start-over.md) · [KB6](kb6-calls-for-a-replica.md) · [KB8](kb8-no-tie-is-a-contingency.md) · [KB9](kb9-the-iec-document-is-untried.md) · [B496](b496-a-reader-waits-in-silence.md) · [B497](b497-a-title-with-an-issuer.md) · [B506](b506-levels-of-an-own-model.md) · [B513](b513-text-that-is-not-utf8.md) · [B519](b519-a-worker-in-a-pipeline.md) · [B532](b532-levels-a-period-late.md) · [B543](b543-an-absent-plan-differs-between-versions.md) · [B551](b551-dated-backups-fill-the-disk.md) · [B554](b554-half-a-restore.md) · [B555](b555-load-before-revise.md) · [B556](b556-a-reader-skips-a-plan-that-is-being-made.md) · [B562](b562-a-run-of-a-deleted-scenario-in-the-fault-check.md) · [B571](b571-a-partial-admission-looks-whole.md) · [B573](b573-a-blind-revocation-and-a-stopped-worker.md) · [B579](b579-an-abandoned-check.md) · [B565](b565-a-notice-hid-outdated.md) · [B598](b598-a-past-limit-hides-a-new-ramp.md) · [B607](b607-the-suite-fills-a-disk.md) · [B611](b611-in-force-after-a-revoked-vote.md) · [B612](b612-advice-without-the-levels.md) · [B613](b613-archived-runs-are-not-listed.md) · [B609](b609-admission-after-a-stop.md) · [B626](b626-rival-of-a-cut-off-area.md) · [B620](b620-a-lakes-river-raises-outage.md) · [B632](b632-slow-engine-lacks-prices.md) · [B636](b636-a-false-fingerprint-in-a-persons-folder.md) · [B637](b637-slots-missed-in-an-outage-raise-no-alert.md) · [B641](b641-negative-deadline.md) · [B642](b642-long-scenario-name.md) · [B643](b643-twin-file-merged.md) · [B650](b650-a-tripped-store-charges-in-a-kept-period.md) · [B651](b651-a-unit-named-like-shedding.md) · [B657](b657-status-names-no-version-after-a-restore.md) |

## Bugs of commit 5489f1a

A review of that commit found most of these. Each has a file that says how it showed, what caused it, how it was fixed, which test shows it and what
the fix cost. [The known issues](../../README.md#known-issues) are those that are still open. See also [the checks of the promises](../promise-checks.md),
[the verdicts on the tests that changed](../changed-tests.md), [the limits that have no fix](../limits-without-a-fix.md) and [what the corrections cost the main job](../cost-of-the-corrections.md).

| | |
|---|---|
| **Lost data** | [L1](l1-unshared-archive.md) · [L2](l2-late-copies.md) · [L3](l3-backups.md) · [L4](l4-group-identity.md) · [L5](l5-damage-spread.md) · [L6](l6-over-twice.md) · [L7](l7-outages-dropped-by-a-load.md) · [L8](l8-operators-patch.md) · [L9](l9-unreadable-plan.md) · [L10](l10-monitoring-token.md) · [L11](l11-generate-overwrites.md) · [L12](l12-compaction-past-the-manifest.md) · [L13](l13-void-acknowledged-version.md) · [L14](l14-backups-without-the-archive.md) · [L15](l15-uncommitted-tail-and-lost-keys.md) · [L18](l18-wrong-area-blamed.md) · [L19](l19-one-witness-of-the-first-version.md) · [L20](l20-late-scenario.md) · [L21](l21-copy-of-a-plan.md) · [L22](l22-backup-over-a-link.md) · [L26](l26-replica-over-a-worker.md) · [L27](l27-patch-without-a-start.md) · [L28](l28-recorded-outage-made-stated.md) · [L29](l29-grant-over-a-key.md) · [L31](l31-deleted-plan-in-a-backup.md) · [L32](l32-undated-outages-dated.md) · [L30](l30-ties-of-a-lost-plan.md) |
| **Wrong answers** | [W1](w1-carried-state.md) · [W2](w2-kept-initial.md) · [W3](w3-early-trip.md) · [W4](w4-planned-descent.md) · [W5](w5-prices-of-kept-flows.md) · [W6](w6-kept-flows-and-ramps.md) · [W7](w7-status-2.md) · [W8](w8-model-files.md) · [W9](w9-pypsa-plans.md) · [W10](w10-false-proofs.md) · [W11](w11-check-changes-the-plan.md) · [W12](w12-outage-before-the-first-version.md) · [W13](w13-returned-and-expelled-areas.md) · [W13a](w13a-old-disks.md) · [W14](w14-false-reasons.md) · [W15](w15-false-pictures.md) · [W16](w16-two-writers.md) · [W17](w17-engines-stop-too-soon.md) · [W18](w18-odd-units-and-grids.md) · [W28](w28-malformed-base.md) · [W29](w29-surplus-called-a-shortage.md) · [W35](w35-price-of-a-scarce-hour.md) · [W37](w37-limits-of-kept-periods.md) · [W38](w38-gap-of-a-recovered-version.md) · [W39](w39-matpower-files.md) · [W40](w40-rounded-bounds.md) · [W41](w41-prices-near-a-step.md) · [W43](w43-lost-plan-called-no-version.md) · [W46](w46-false-bounds-beside-odd-units.md) · [W47](w47-bounds-of-programs.md) · [W48](w48-idle-unit-taken-for-tripped.md) · [W49](w49-output-moved-down.md) · [W54](w54-returning-area.md) · [W55](w55-lost-level.md) · [W56](w56-plan-of-a-withdrawn-proposal.md) · [W57](w57-tie-outage-after-a-roll-back.md) · [W58](w58-must-run-between-outages.md) · [W59](w59-forced-return.md) · [W60](w60-misspelt-json-fields.md) · [W61](w61-egret-angles.md) · [W62](w62-prices-of-an-overtaken-what-if.md) · [W63](w63-aligned-plan-after-a-roll-back.md) · [W50](w50-open-run-undoes-going-back.md) · [W51](w51-narrowing-taken-for-a-trip.md) · [W64](w64-outage-within-kept-periods.md) · [W65](w65-expelled-while-switched-off.md) · [W66](w66-kept-plan-of-a-removed-unit.md) · [W67](w67-initial-state-without-times.md) · [W68](w68-version-served-before-the-first-term.md) |
| **Hangs and crashes** | [H1](h1-endless-calculation.md) · [H2](h2-certificate-names.md) · [H3](h3-hung-disk.md) · [H4](h4-one-bad-disk-at-a-restart.md) · [H5](h5-restoring-a-finished-run.md) · [H6](h6-ramp-with-a-reactance.md) · [H7](h7-outage-without-down-time.md) · [H8](h8-dead-or-hung-solver.md) · [H9](h9-quick-engine-beside-a-slow-area.md) · [H10](h10-pricing-without-end.md) · [H11](h11-unreadable-archive-stops-a-new-area.md) · [H12](h12-false-complaints.md) · [H13](h13-unguarded-reads.md) · [H14](h14-large-store.md) · [H15](h15-on-for-ever.md) · [H16](h16-start-race.md) · [H17](h17-unexplained-failures.md) · [H18](h18-small-hangs.md) · [H19](h19-random-studies-that-are-refused.md) · [H28](h28-solver-hangs-while-loading.md) · [H29](h29-what-if-repeats-an-error.md) · [H30](h30-flows-that-were-not-numbers.md) · [H32](h32-engines-without-ties.md) · [H35](h35-restore-after-areas-left.md) · [H36](h36-second-restore-of-a-void-version.md) · [H33](h33-several-archived-files-that-hang.md) · [H34](h34-free-units-and-dear-shedding.md) |
| **Security and privacy** | [S1](s1-code-from-a-study.md) · [S2](s2-offers-need-consent.md) · [S3](s3-revoked-workers.md) · [S4](s4-messages-to-a-gateway.md) · [S5](s5-checks-beyond-the-limits.md) · [S6](s6-enrolling-again.md) · [S7](s7-audit-log.md) · [S8](s8-card-size.md) · [S9](s9-log-out.md) · [S10](s10-other-areas-ties.md) · [S11](s11-revocations-through-restarts.md) · [S12](s12-unfinished-messages.md) · [S13](s13-residuals-and-restores.md) · [S14](s14-open-runs-and-blame.md) · [S17](s17-role-in-a-grant.md) · [S20](s20-digest-of-flows.md) · [S21](s21-revoked-key-certified-again.md) · [S22](s22-probes-beyond-the-limits.md) · [S23](s23-other-areas-leaders.md) · [S24](s24-logins-after-a-restore.md) |
| **Other broken promises** | [B1](b1-tomorrows-model.md) · [B2](b2-revise-without-ties.md) · [B3](b3-status-without-files.md) · [B4](b4-number-of-periods.md) · [B5](b5-solver-gives-up.md) · [B6](b6-what-ifs-without-a-seat.md) · [B7](b7-key-turned-away.md) · [B8](b8-small-shortage-across-many-ties.md) · [B9](b9-down-misses-nodes.md) · [B10](b10-cancellations-uncounted.md) · [B11](b11-conform-warns.md) · [B12](b12-present-period.md) · [B13](b13-hopeless-run-blocks-a-later-one.md) · [B14](b14-horizon-moved.md) · [B15](b15-three-small-gaps.md) · [B16](b16-hand-over-under-loss.md) · [B17](b17-what-ifs-began-again.md) · [B18](b18-egret-start-up-categories.md) · [B19](b19-dead-and-crashed.md) · [B20](b20-what-ifs-on-a-saturated-machine.md) · [B23](b23-restarts-under-overload.md) · [B25](b25-stop-in-an-election.md) · [B26](b26-outages-for-a-queued-what-if.md) · [B33](b33-what-if-plan-on-one-word.md) · [B34](b34-relaxation-without-a-result.md) · [B35](b35-round-trips-before-a-refusal.md) · [B38](b38-load-after-a-new-store.md) · [B39](b39-no-json-from-a-hung-command.md) · [B40](b40-two-shares-added-up.md) · [B41](b41-status-and-accepted-ties.md) · [B42](b42-ignored-options.md) · [B49](b49-slow-to-stop.md) · [B50](b50-starved-in-time-slices.md) · [B52](b52-child-that-an-engine-waits-for.md) · [B53](b53-ration-before-the-first-slice.md) · [B54](b54-publishing-runs-behind-what-ifs.md) · [B55](b55-long-call-dropped-again-and-again.md) · [B56](b56-owner-left-in-the-background.md) · [B57](b57-an-ends-first-step.md) · [B63](b63-change-of-solver.md) · [B66](b66-refutation-reported-as-a-new-start.md) · [B70](b70-check-of-an-earlier-plan.md) · [B71](b71-egret-raised-minimum.md) · [B72](b72-many-renewals.md) · [B73](b73-status-2-without-a-message.md) · [B74](b74-extended-model.md) · [B67](b67-interrupted-load-of-a-used-store.md) · [B68](b68-huge-market-flows.md) · [B77](b77-ctrl-c-hangs.md) · [B75](b75-identity-after-a-roll-back.md) · [B76](b76-periods-of-an-own-file.md) · [B78](b78-must-run-unit-that-cannot-start.md) · [B79](b79-traceback-of-an-orphan.md) |
| **Faults in the tests** | [T1](t1-time-of-the-fault-tests.md) · [T2](t2-flip-lost-to-a-commit.md) · [T3](t3-unsteady-tests.md) · [T4](t4-blind-spots.md) · [T5](t5-eased-workloads.md) · [T8](t8-wide-excuses.md) · [T9](t9-planted-bugs.md) · [T10](t10-a-commands-lost-bound.md) · [T11](t11-survived-panics.md) · [T15](t15-port-held-by-a-child.md) · [T16](t16-last-round-of-a-trace.md) · [T17](t17-last-line-of-a-history.md) |
