# Runs that start from a version

**Problem.** An intraday run should take a third of the cold time, and a re-run on unchanged data should leave
the flows alone. Inheriting the supply curves and weights did neither: on twelve large areas it took 5.1-7.7 s
against 10.7 s cold, and a re-run moved the flows by 6,500 MW in all for a saving of 0.00003%. Most of the
time went into diving for commitments again.

Unless it says otherwise, a figure is from `bench/rehearsal.py` on the tuning studies, from period 12 of 48.

## Keeping the base version (`keep.go`)

We first meant to solve again with the base's commitment at the base's flows. Validating the stored plan is
simpler, takes 20-30 ms, and keeps the plan bit for bit. The same call proves a bound at the inherited prices,
so the gap holds on today's data. That solve is not wasted when the plan falls, because it warms the solver.

A re-run on unchanged data takes one round, 0.2-1.8 s, in small studies as in large. A run from an earlier
period than its base has no prices for those periods. It prices cold and keeps the plans afterwards (12 rounds).

## Committing briskly

This short way was removed in 7662bc0, when [cold runs had become as fast](size-classes.md#intraday).

Cold runs end within 0.02% of their bound and 0.05% is allowed, so a warm run can round instead of diving, and
let the proven gap say whether that was good enough.

| Tried | Result | Kept |
|---|---|---|
| Round all fractional units, again and again | Small units pass fractions on: over 100 solves in one area, 4-7 s | no |
| The same, but fix every unit as soon as that is cheap | 0.7-2.7 s in all, 5 s on the hardest study, against 4.5-20 s for the dive | yes |
| Lean each rounding toward the base plan | No clear gain; a gap of 0.0115% against 0.0062% after a new forecast | no |
| Fix whatever the relaxation and the base plan agree on | Rounding took half as long, but gaps of 0.019-0.033% and more repairs | no |
| Confirm after two rounds of settling | 12-15 rounds instead of 18-28 with one fleet; failed with another, at 48-102 | no |
| Two rounds of rounding instead of three | 4.5 s on average either way | no |
| A solver tolerance of 2e-5 instead of 1e-7 | No gain | no |

The base plan's two uses and the early confirmation are in 630216d, and were removed in 8ddc6a9. We had expected
the base commitment to be the best guide. It is not: the relaxation already agrees with it wherever nothing has
changed, and elsewhere it is out of date.

The coordinator knows no cost, so the gap is held to 0.3% of the value traded. That was 0.035-0.055% of the cost
in these studies. Where trade is a larger share of the cost, the guard is looser in proportion.

## Pricing must not end early

A looser stopping test for warm runs (removed in 81f44a3) was our worst guess. An update upsets a few periods, and
a sum over the horizon passes while those are 950 MW apart. Units were then committed at wrong prices: one tie
outage took 292 rounds, and one forecast ended 0.88% from its bound. Now the estimated gap must also be small in
every period. That outage takes 30 rounds and ends at 0.006%, for about 0.6 s more of pricing.

When the short way fails the run starts cold, and not from where it was, so that a bad inheritance costs only time.
It does the same if the areas quote prices four times the inherited scale or a quarter of it, or after 30 sweeps.
Inherited weights are clamped to within ten times the opening weight, so a chain of runs cannot carry them off.
On nine small studies a warm run on a cold snap cost between 0.18% less and 0.08% more than a cold one.

## The first solve stays cold

Parsing the files and the base plan and building the problem take 0.06-0.19 s; the first solve takes 0.3-0.8 s.
Seeding the solver's prices does not help the slowest area, which is the one that counts. Seconds, in two studies:

| Starting prices, passes of the predictor | Mean | Slowest area |
|---|---|---|
| None, 30 | 0.48, 0.62 | 0.71, 0.77 |
| The border's, 30 | 0.45, 0.51 | 0.59, 0.64 |
| The border's, 15 | 0.37, 0.54 | 0.75, 1.09 |
| The optimal ones, 10 | 0.43, 0.74 | 1.47, 2.08 |

What the solver lacks is its columns, not its prices. Carrying those over to changed units and a shorter horizon
was not tried.

## Where it stands

On the replicated cluster, one run each, on a machine with more work than cores:
`bench/main_job.py --study S --intraday wind-forecast --intraday unit-loss --intraday tie-outage`.

| Fleet, networks | Cold | New forecast | Unit lost | Tie lost |
|---|---|---|---|---|
| ferc, some | 15.5 s | 6.0 s (0.39) | 0.6 s (0.04) | 5.5 s (0.36) |
| ferc, none | 15.3 s | 5.9 s (0.38) | 5.2 s (0.34) | 8.2 s (0.53) |
| ferc, all | 13.1 s | 6.7 s (0.51) | 2.5 s (0.19) | 4.6 s (0.35) |
| ferc, all of 120 buses | 71.0 s | 31.7 s (0.45) | 29.0 s (0.41) | 31.0 s (0.44) |
| pglib, all | 29.3 s | 29.1 s (0.99) | 9.2 s (0.31) | 11.5 s (0.39) |
| pglib, none | 35.2 s | 25.2 s (0.72) | 0.7 s (0.02) | 10.2 s (0.29) |

**The third is missed**: the median is 0.38, and only five of the eighteen are within it. Gaps were under 0.023%
of the open periods' cost, except with 120 buses: 0.08%, where the cold run's was 0.10%.
In the run at 0.99 the short way was given up. The two runs under a second lost a unit
that the plan did not use. Small, lumpy studies have wide gaps, so they dive as a cold run does and gain little.

## A wide gap is no excuse once the data have changed

Flows are kept if their gap is no wider than the base version's was. In a small study that gap can be 5% of the cost. After one area's costs rose by half,
a what-if kept the old flows on that ground, 2.7% above the optimum. The excuse now holds only if every plan stands at the inherited prices, which shows that little has changed,
or when calls are dear. That study now ends within 0.01% of the optimum.

Holding the flows has a price after a large update. Large areas take about a second to confirm new plans, and the run did that twice, before and after pricing.
A full-size run on a new wind forecast took 3.4 to 4.8 s, against 2.0 to 2.5 s at eb95a54. Flows that were held with three times the acceptable gap are no longer tried again.

## Holding the flows after a small update

**Problem.** After an update of 0.1% on load and 1% on wind the flows still moved by about 5,900 MWh. The held plans had gaps of 0.04 to 0.3% of the cost,
so the run threw them away and negotiated afresh.

**The cause** was the premium. Confirming raises it when the mismatch is small, and a holding attempt began with no mismatch at all. So it was over a thousand
typical prices. An area changes its commitment only where it would miss a target, and at that premium it met every target with its old commitment, at any cost.

| Tried, on full-size tuning studies | Result |
|---|---|
| One round at a premium of one typical price, and then the same targets at a higher one | 12 of 15 updates held, in 2 to 5 rounds |
| The area makes both steps in one call, with a trial premium of 0.2 usual prices (kept) | 28 of 30 held, in 2 to 5 rounds, and a slow area needs only one call |
| The same with 0.6 | 28 of 30 held; the mean gap was 0.036% against 0.033% |
| No trial, but a firm premium of 20 | 16 of 30 held |

An area keeps its old commitment unless the new one saves 0.005% of its cost, so a change of 1 MW need not move a unit.

**Holding is tried only if it can succeed.** The first round now also answers the terms of pricing. That gives each area's price and slope near the old flows, and so
an estimate of what those flows lose. In the runs that we traced it was under 100,000 after a small update and over 2,500,000 after a new wind forecast, against an allowed gap of about 200,000.
A large update thus goes straight on to pricing, and has lost no round. The flows are never held twice: the second try had given the same gap within 6%, every time.

**One rule** replaced three thresholds: the gap may exceed that of the last search, scaled to the open periods, by 0.2% of the value traded. The estimate and the point of giving up are
fixed multiples of that one figure. We first compared the estimate with the 0.2% alone. Runs with a slow area then held in only 6 of 20 reporting studies. Tuning studies
showed why: a bound that was fitted to the slow area's tangent is loose for the others, and that looseness is part of the estimate. Compared with the whole allowed gap, 11 of 20 hold.
The others negotiate afresh as before, and move 24,000 to 270,000 MWh. Better inherited prices would cure that.

**A wide gap could still hide a saving.** In a study of small areas, 5% more wind in the last period was ignored, at 0.55% of that period's cost. Every plan was still valid, and the
gap was within the old one. An area now also checks whether its same units could give the same exports for 0.05% less, and if so treats its plan as one that no longer stands.

**The reference was too kind.** The suite's fresh solve had the base version's flows, so it could hold them too. It now runs without keeping.

**A chain does not drift**, because a run that keeps the flows hands on the gap of the last search and not its own. Holding lets the gap grow, until one run searches again and
brings it back. [The figures](earlier-figures.md#intraday-runs-that-keep-the-flows) are for twenty chains.

We later followed five full-size tuning chains to their 96th run. No gap bound passed 0.084% of the cost. About one update in nine moved over 1,000 MWh, none of them before the twelfth.
Held plans drift towards the allowed gap over several updates, and a search then recovers most of it. We left the allowance alone: the coordinator cannot see the cost, and a wider one could break the 0.1%.

## Updates of tiny studies that were dearer than a first run

Two linear studies of the differential check showed that (W1637), and a third turned up later.

- **Seed 170121, 0.9% of the value traded.** Beside a slow area, a proof begins before pricing has ended. Its gap was 853 at those prices, of which the tree proved all but 4 unavoidable.
  The version handed on 557, so the update kept flows with a gap of 302. We first exempted only such early proofs. A change of fuel prices still hid 0.7 and 1.5% behind the gap of an ordinary proof
  (seeds 830065 and 830001), so no proof hands on a gap now. Asking whether the study is tiny does not work there: areas say so only with a price or a plan, and keeping comes first.
- **Seed 170134, 0.23%.** No flows were kept. The proof's tolerance widens from 0.125 to 0.45% after 300 rounds, and the quick areas had used those up while it was still at its root. It now widens only once the tree has been split.
- **Seed 830433, 0.53%,** was found afterwards among unseen ones. Its version needed no proof, and its gap was added to the good-enough gap that a slow area allows. A tiny study beside one now hands on none.

The price is a new search on unchanged files, where a version needed a proof: seed 830001 takes 40 s for 5, at 4 s a call.

**One stays open (W1720).** Beside an engine at 40 s a call, the update of seed 830626 is 0.43% of the value traded dearer than a first run, where the check allows 0.2%. It is within the good-enough gap, and we have not found the cause.
