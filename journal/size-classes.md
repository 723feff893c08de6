# Rounding by size class

## The problem

With California's units a cold run took 30 to 52 s, against 10 s with FERC's, and an intraday run took
longer than a cold one. We had blamed their steep last cost segments. Counting the solves in each call
showed something else. One run of 52 s spent 3.6 s on pricing and 47 s in calls that made up to 1,193
solves each. The fleet has hundreds of units under 5 MW, and whenever the dive rounded one, the next
took over its fraction.

Figures are single rehearsals on twelve full-size tuning studies, unless they say otherwise.

## Ways to round one area

Each way starts from the same relaxation. The loss is in ten-thousandths of the cost, over a study's
twelve areas, and the seconds are the slowest area's.

| Way | California | Mixed fleets | Synthetic |
|---|---|---|---|
| One stretch at a time, both ways (the dive) | 1.7, 2.6 s | 2.6, 4.7 s | 0.4, 1.3 s |
| All fractional units at once, else one step (the short way) | 2.6, 1.6 s | 2.5, 1.7 s | 0.5, 0.5 s |
| Every unit to the nearest | 7,300, 0.7 s | 3,500, 0.3 s | 1,200, 0.2 s |
| Every unit up | 43, 0.1 s | 16, 0.2 s | 4.1, 0.1 s |
| **By size class, halving** | 2.4, 0.5 s | 2.2, 0.4 s | 0.4, 0.3 s |
| By classes a factor of 1.3 apart, two thresholds | 2.2, 1.4 s | 2.2, 1.1 s | 0.3, 0.9 s |

The point is to fix the *whole* units of a class as well, so that only smaller ones can make up the
difference. The number of solves is then the number of classes, about six. The careful dive is no
better on two studies of the three.

## In the run

| | Mean seconds | Worst | Gap bound, % |
|---|---|---|---|
| Classes in one call while they cost nothing | 16.1 | 35 | 0.025 |
| The same, tolerating 0.1% a class instead of 0.03% | 13.3 | 28 | 0.025 |
| **One class a round**, so that the other areas can respond (11 studies) | 12.5 | 23 | 0.022 |
| With pricing to a fifth of the tolerance | 14.1 against 16.8 | 34 against 42 | 0.019 against 0.022 |

The last row compares two settings of a later build. Five more rounds of pricing cost half a second
and saved ten rounds afterwards.

Polishing gained nothing at full size (0.022% with and without), so the coordinator skips it when the
residuals are small. That needs a residual with each whole answer, which is one more rounded number
across the border in a few rounds.

On small areas a class is seldom cheap, and the dive goes on as before. About a hundred studies of 20
to 150 units, as per cent above the best schedule known; some slow runs are missing from each row:

| Stiffening, polishing rounds | Mean | Over 0.5% | Mean seconds |
|---|---|---|---|
| 20, 4 | 0.119 | 4 of 99 | 7.5 |
| 6, 4 | 0.087 | 4 of 102 | 8.3 |
| 20, 8 | 0.090 | 2 of 98 | 10.6 |
| 20, 4, then HiGHS for 3 s | 0.097 | 2 of 98 | 11.9 |
| 20, 4, and more passes for 12 s | 0.080 | 2 of 99 | 12.3 |
| 3, 8 | 0.087 | 4 of 96 | 9.5 |
| **6, 8**, with at most 100 solves a polish (now 120) | 0.080 | 3 of 95 | 9.3 |

These differences are near the noise. The stiff dive had been chosen to spare repairs, which no longer cost much.

**Tried and dropped:** diving again in one window of periods at a time, from the best agreement. On 57 toys
it doubled the rounds for a mean of 0.63% against 0.64%. It is in f9e8c4e, and was removed in 703579e.

## Intraday

The short way had been slower than starting cold on these fleets: 17 to 75 s. It is gone, and a warm run
dives like any other. What remained were single areas whose networks make every rounding dear, so
that they fall back on single steps. Such an area now tries the last version's commitment for the class.

| 36 intraday runs | Mean seconds | Worst | Gap bound, % |
|---|---|---|---|
| Without the last version's commitment | 2.7 | 7 | 0.016 |
| **With it** | 2.0 | 4 | 0.017 |

Cold runs took 4.0 s in the same batch, so the ratio is a half, not the third that we aim at. It got harder
as cold runs got faster: both need about twenty rounds to commit, settle and confirm.
