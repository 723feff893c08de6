# Stores and tie losses

## The problem

The built-in model had no store and no losses, so one pumped plant moved an area to PyPSA. Nothing in a problem could carry state
from one period to the next, except a thermal unit.

## Stores are components

A `Component` is a few bounded quantities at a bus, and rules over this period and the last. Both solvers build its rows with the
same function, and neither knows what a store is. `build_store.py` makes one from a store, and the validator has its own rules.
Spill is the range of the level's row, and needs no variable. Reliefs stayed as they are: they are spread like the load, and have no bus.

The first-order method takes no components, because its step sizes assume that the only rows across periods are ramps.

## Losses

A loss of k|x| is convex. Where the price at the bus is not positive, a relaxation would like to lose more.

| Design | Result |
|---|---|
| Two lanes a tie, each with the penalty on its side of zero, and no rows. Every integral solution made exact (0c6342d6). | Of 17 tiny random studies, two took 776 and 1,752 rounds, and the 18th was still pricing after 550. |
| The lanes, one variable for what is burnt, and one row for the convex hull. Exact only under terms without weights (ea1a1d8c). | The same 18 took 13 to 52 rounds. |

The wrong guess was that a tighter relaxation could only help. With lanes alone, how much is burnt depends on the weights, so the
method prices a different function in every round. Exact solutions are not convex, and the plain model, which always had the hull,
stalled on those alone. The two changes were made together, so their separate gains are not known.

A plan is made exact by fixing the directions in the periods that burn, and solving again. The central solve has a binary for each
direction. At a negative price the cost is concave where a tie is idle. No price there is a subgradient, so `check --prices` does not judge it.

With losses of 20% and negative prices, the hull is weak. One tiny study had a `gap_bound` of 746, and was 3 above the optimum.

An operator's own engine was at first refused a tie with losses. See [below](#engines-on-ties-with-losses).

## What it costs

Rehearsals of one seed with four areas, eight ties and 48 periods of pglib units, before the solver's redesign:

| Study | Processor seconds | Pricing rounds | Gap |
|---|---|---|---|
| Plain | 9.5 | 13 | 0.016% |
| 5 to 8 stores an area | 6.0 | 9 | 0.009% |
| Losses on every tie | 11.0 | 14 | 0.020% |

## Through time

The final level comes from the file, and never from the carried level, which would ratchet down with every roll.

A measurement could have been applied once, with a record in the plan that it had been. Going back, what-ifs and repeated runs would
each have needed a rule for that record. Instead every run follows the planned powers from the measurement on, which gives the same level however often it is done.

A limit that events have put out of reach is eased to what the store can do, as a unit trips. The alternative was to refuse every area's run for one pump's outage.

## A second reader

These trials ran on real processes with one replica, on three cores of a busy machine. Most had three areas of 100 to 230 units, with
the features edited into generated files. An independent checker judged the plans, and `check --prices` the prices and overloads.

| Trial | Result |
|---|---|
| 15 studies: negative prices, solar and scarce days, hydro alone, reactances, overloads, and slow or bids-only areas under limits | No invalid plan and no wrong price. At negative prices in quarter-hours, one proven gap was 0.68% of the net cost. |
| 36 scenarios at the edges of the fields' ranges | 34 valid results and two right refusals. With a `cost_factor` of 1, 1,000 and 0 in turn, the proven gap was 0.93%. |
| Three daily rolls, outages, holds, restores, an operator's own credentials, 68 variants of the files | No drift, leak or crash. |
| A level measured in kWh | **Accepted:** a store of 1,378 MWh held 689,000, and sold from that for days. That is now an error, and a new store's initial level is not eased either. |
| A final level out of reach | Missed by 16,000 MWh without a word. The report now says so. |
| 60 tight flow-based rows with hourly weights | 28 and 30 s, against about 1 s without. The tolerances shrank with the value traded. Since they no longer do, it is 2.5 and 8.8 s. |

RTS-GMLC with its storage in quarter-hours has a target of 60 s. Each figure is one run, and the first two rows shared their cores with other trials:

| Day and solver | Without reactances | With |
|---|---|---|
| 6 July, column generation | 75 s, gap 0.45% | stopped after 165 s |
| The same, with the dispatch but not the equilibrium, rehearsed | over 100 s | over 100 s |
| 6 July, with the horizon and the stores counted in an area's size | 30 s, gap 0.60% | 53 s, gap 0.68% |
| The same, with rough dives throughout and the stores cleared in every 20th pass | | 74 s |
| 27 January, as in the third row | **94 s, gap 3.8%** | **refused at 120 s** |

On the windy day, three dives of one area take 80 of the 94 s.

Two changes to checks were read. The chains' `_expect_rejection` is as strict as before: it still demands status 2 and the reason, and
loads first only because a command that has changed something exits with 4. The price check's retry is sound: it restricts only ties
that it does not judge, and the others' prices must still be marginal costs. But the published price's own sign decides which those
are, so a wrong negative price on an idle lossy tie would pass.

## Fresh seeds on the merged code

At d5569cf4, seeds 5000 to 5999 of the differential check gave 1,785 published runs and 106 proofs, with no invalid result, false bound or false proof.
One feasible and four infeasible runs reached the limit of processor time. **Two prices were rejected** (seeds 5410 and 5517), and so was one in
**chain 123**, of chains 100 to 149. All three are negative prices in an area whose lossy tie is within 0.5 MW of idle. The loss is concave there, so a
one-sided marginal cost does not support the plan, which is what both checks test. We changed neither the checks nor the appraisal.

## The price of a nearly idle tie

That explanation was half wrong. In seed 5410 the area imported 0.445 MW, and the appraisal's half a MW of room turned the tie round. So the price of *exports* was published.
An end price is now the price at the bus, times the factor of the plan's own direction.

Both checks now extend that direction's loss through zero, at a negative price. The chains' check had allowed the turn, which pays at any price, so that no price could pass.
`check --prices` had not judged such a tie at all, and now does. Seeds 5400 to 5559 and 6000 to 6199, and chain 123, had no finding.

## Burning hides a surplus

On a solar day (16 areas, 192 quarter-hours, seed 7132) the hull let the areas burn energy in five periods while they fixed their units. Confirming then had to get rid of it, and the
gap was 1.27%. Now only pricing may burn. The schedule became 0.65% cheaper, and the gap 0.62%, but fixing took 52 rounds in place of 8.
The hull itself accounts for 0.19% there, which no multipliers on flows can remove.

After later changes to the method, that study was still pricing after 180 rounds. We blamed the softer weights and the fitted prices, and three changes to those did not end it. Two targets
that stayed at exactly zero gave the cause away. The coordinator removed a loop of parallel ties in every round, although at a negative price that loop pays. It now prices in 38 rounds.

Fixing then went on for over 130 rounds, because the 16 areas took a rung again in turn. That is now limited to twelve areas, and the run ends in 117 rounds, **with a gap of 1.9%**.
With burning allowed throughout it was 100 rounds and 1.8%, so the gain above did not repeat. A local surplus of 50 MW in one period decides the outcome, and remains unsolved.

## Engines on ties with losses

Each export has one *draw* at the bus, so bids and charges are restated for the draw, with one more step at zero, and the engine needs no change.
At a negative price the restated prices would rise there. They are levelled to the concave hull, and the engine's bound is lowered by the difference.

A ramp is not linear in the draws. Narrowing it would have cut off targets at the ramp's limit and made bounds false. So it is widened by the loss, and a plan that then breaks it is not confirmed.

In 20 runs of three LP files, half of them with negative prices, every plan was valid and every bound and price right. Relaxable models ended within 0.01% of the central optimum. With one that
takes bids it was 0.04%, and up to 1% at negative prices.
