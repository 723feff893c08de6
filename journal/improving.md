# Improving a wide gap

## The problem

A run stopped within three seconds of its start, or soon after its first agreement, however wide its gap was. We solved 240 small tuning studies
centrally with HiGHS (3 or 4 areas of 5 to 99 units, on ordinary, scarce and solar days). The first agreement was over 0.5% too dear in 67 of them, and
the worst was 18% too dear. With a slow area, 9 of 80 cold runs on scarce and solar days missed, and 7 of 79 intraday runs.

We then compared the worst schedules with the central ones, unit by unit. Nearly all the money lay in one or two large units with long minimum
times. In one study a station of 661 MW was shut down for good at noon, where the optimum shut down its neighbour of 801 MW for seven hours. A dive judges such a unit while
the small ones are still fractional, and it makes the same mistake with every seed.

## The options for small areas

The trials used the 61 tuning studies whose first agreement was worst. Each run had 40 or 50 s of processor time, on three branches, which is
about a tenth of what a real cluster gives it. Two of the three series were cut short, so their rows have 42 to 56 studies and not quite the same ones.
Differences of two or three misses are noise. Compare rows only within a series.

| Series | Attempts after the first | Over 0.5% | Over 2% | Median excess, % | Attempts made |
|---|---|---|---|---|---|
| 1 | All periods afresh, as before | 26 of 52 | 7 | 0.47 | 21 |
| 1 | Windows of periods only | 19 of 51 | 8 | 0.25 | 28 |
| 1 | Windows, and all periods in a quarter of the attempts | 17 of 51 | 5 | 0.25 | 26 |
| 1 | The same, with polishing in each | 21 of 53 | 5 | 0.32 | 13 |
| 1 | The same, with shorter windows | 21 of 48 | 6 | 0.32 | 28 |
| 1 | The same, and hardly any attempt given up early | 20 of 46 | 7 | 0.30 | 19 |
| 1 | The same, giving up at 1.05 times the best gap | 17 of 50 | 3 | 0.24 | 40 |
| 1 | The same, with windows where the agreement departs from the relaxation | 18 of 50 | 2 | 0.24 | 26 |
| 2 | The good rows above together | 23 of 60 | 9 | 0.26 | 39 |
| 2 | And one area reverses a decision in 60% of the attempts | 17 of 61 | 7 | 0.23 | 49 |
| 2 | The same in every attempt | 23 of 61 | 9 | 0.23 | 53 |
| 3 | Reversals in 60% | 18 of 48 | 5 | 0.25 | 52 |
| 3 | And one area begins with an exact search by HiGHS | 16 of 49 | 5 | 0.31 | 46 |
| 3 | And the areas end with exact searches in turn | 19 of 56 | 5 | 0.25 | 52 |
| 3 | And penalties ten times the relaxation's outside the window | 15 of 52 | 3 | 0.18 | 62 |
| 3 | And several calm rungs in one round | 11 of 42 | 4 | 0.25 | 65 |
| 3 | And prices capped at 30 times the usual one, not 4 | 12 of 51 | 2 | 0.25 | 60 |

We kept windows, reversals, giving up early and the last three rows. What counts most is the number of attempts, so all that makes one attempt thorough
lost: polishing, taking a rung again in turn, and the exact searches. Earlier trials had found exact searches useful, but against the neighbours' true supply curves,
which would show the coordinator far more than a straight one does. Commit 4bb5daf has ours, and 53267e3 removes them.

## When to stop

The gap says when to start, but not when to stop. At full size, ordinary days end at 0.3% of the value traded or less, and every miss had 0.87% or more. So
the default for a good-enough gap went from 1% to 0.5%. In small areas a schedule within 0.4% of the optimum had a gap of twice the value traded, because the relaxation is that weak. So a run stops after
a number of fruitless attempts that grows with the gap, or after two minutes.

**The price** is that a small study which was answered in three seconds now takes tens of seconds, and keeps every spare worker busy, even if its first agreement
was the optimum. `--improve-for` sets that back.

## A slow area on hard days

These are the 42 tuning studies, of 80, whose gap was over 0.14% of the cost. Each has one area at 40 s and the others at 2 s.

| | Cold runs refused | Cold runs too dear | Intraday runs too dear | Longest cold run that committed, s |
|---|---|---|---|---|
| Calling the slow area again while its own part of the gap is wide | 2 of 41 | 8 | 5 of 38 | 789 |
| Moves around its plan | 2 of 41 | 9 | 2 of 39 | 789 |
| Both, and plain rounds of ADMM once its plans swing | 0 of 41 | 4 | 2 of 40 | 563 |

One more run was given up for processor time in the first and in the last row. The refusals came from plans that swung from call to call. After four such calls the run
fell back to waiting for the slow area in every round, and the deadline came after nine more. The rounds that integer-only areas use do not swing, and the others still price between them.

Three more changes were tried on the same studies, and on 20 ordinary days:

- **The slow area plans again in a move.** Without other moves, that cut the misses from 13 to 10 in 82 runs. In one intraday run it took the gap from 0.19% to 0.11%. We kept it.
- **The others price while its first call is open.** They used to wait nine seconds to learn that it was slow. Together with the changes to intraday runs and to the clearing, ordinary days went from 133 s to 125 s in the median.
- **A floor under its ties' weights,** because its plan was often thousands of MW from its stand-in on single ties. At 0.15 and 0.6 of the opening weight there were 15 and 13 misses in 124 runs, against 13. Commit df970e1 has it, and the next removes it.

Calling it before the others are quite at rest, at 0.3 of its distance and not 0.1, took ordinary days from 125 s (worst 167) to 121 s (worst 141). We did not try that on hard days, and chose 0.2.

## On unseen studies

The result was short of the target, and small areas now [trade in turns](offers.md) as well. Of 100 small studies 11 were over 0.5% too dear, where about 28 would have been after the first agreement, to judge by the tuning seeds.
With a slow area, none of 80 runs on hard days was refused, but 8 were too dear. Two of those were far off, by 2.4% and 4.5%. We traced the second (`slow-scarce`, seed 20111, intraday), so it is no longer unseen.
Once the flows were pinned to the slow area's plan, a mismatch of about 150 MW never closed, and the fix stage spent 280 s pricing again and taking turns, which left
little time to improve. [Transits](plan-first.md#transits-and-plans-that-the-others-cannot-follow) mended that.

## Rival stations and a few large units

Their gap bounds are 0.15 to 0.76%, so the bound cannot show that they are within 0.1%. We looked for references on tuning seeds, and changed nothing because of them.

| Day | Reference | Studies | Excess, % |
|---|---|---|---|
| Rival stations, full size, the first agreement | The method on the hand-made rota, whose own gap bound was at most 0.04% | 8 | 0.02 in the median, 0.054 at worst |
| Large units, six areas of 100 to 140 units | 300 s of HiGHS on the central problem, from the first agreement | 4 | −0.018 to 0.011 |
| Large units, full size | The same run for 300 s, with three to six times as many rounds | 2 | 0.011 in both |

The rota of a ninth study had no schedule. With large units at full size, the whole search gained 0.01 to 0.03% on the first agreement in three studies, whose gap bounds stayed at 0.14 to 0.24%.

We also tried a central programme over the large units alone, with each area's small units as one supply curve for each period. It ignores their start-ups and the reserve. Two of its four rotas had no schedule,
and the others were 0.02% and 0.12% dearer than our first agreement. So we have no independent reference for that day at full size.

## Wrong guesses

- We guessed that settings for the dive would cure the small studies. None did, since the dive's mistakes are not random.
- The part of the gap that a slow area leaves was first taken at the areas' latest answers. Their mismatch, at first-order prices, swamped it: it came out as nothing in half of the ordinary
  days, and as more than the final gap in the other half. It is now taken at the cleared flows.
- Penalties outside the window were first inherited from the best agreement. They grew threefold with each gain, without limit.
