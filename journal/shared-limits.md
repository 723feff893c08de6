# General rows in the clearing

## The problem

Borders needed interfaces, net positions and flow-based domains, and the clearing was already too slow without them. At 60
areas, 150 ties and 192 periods the coordinator had been seen to use 20 s of processor time in a round.

Ramps were the first suspect, and wrongly so. In a rehearsal of that size with small fleets, one clearing took 76 to 157 ms.
What multiplies that is a slow area: its terms take one clearing for each of its ties, and one more. With most of 60 areas
taken for slow that is up to 360 clearings a round. This was read from the code; the 20 s itself was not reproduced.

## One solver for all rows

The old package had three: projected Newton steps for the ties' limits, a one-at-a-time active set for the loop law, and
slack variables for cuts. Each allocated and factored anew in every step. Now the law, the cuts and the shared limits are
one kind of row. A period guesses its whole working set from each solution, and keeps its factors over the steps that
reconcile the ramps. Periods and ties are solved side by side, and nothing is summed in the order in which it finishes.

On 14 recorded clearings of that rehearsal the flows were the same to 2e-11 MW, in 17 to 34 ms on four cores. The old
times above were taken beside the rehearsal's workers, so they flatter the gain.

`go test ./internal/method/coupling -run XX -bench Round -benchtime 10x`, on four cores of an AMD EPYC, in ms (worst):

| Ties × periods, limits | Clear | Project | Bound | Loops |
|---|---|---|---|---|
| 30 × 48, 0 | 1.5 (2.5) | 0.03 | 0.2 | 0.1 |
| 30 × 48, 120 | 9 (24) | 4 | 0.4 | 0.1 |
| 150 × 192, 0 | 10 (13) | 0.5 | 3 | 2.5 |
| 150 × 192, 120 | 21 to 22 (31 to 36) | 33 (40) | 11 | 2.7 |

With limits, the periods are not first cleared apart if a ramp held the last flows. That took the large case from 43 (62) to
29 to 41 (49 to 62) on a busy machine, and the same code took 21 to 24 (33 to 40) on a quieter one. To extend the factors when
a row binds, and not make them anew, gained the last 2 to 14%.

Real curves are harder. In a rehearsal of 60 areas of about 115 units, with losses and 120 rows, about 41 clearings took 2.9 s,
or **70 ms each**, before that last change. The method used 12.8 core-seconds in all 52 rounds.

The worst clearing is the cold one. A third of the time goes to substitutions in the areas' Laplacian, which are chains of
dependent loads, and an eighth to the rows' products.

The proving prices used a dense 150 × 150 projector for each period. They now join ties by union-find, with an offset for
each toll and each loss. Without offsets a zone would force one price on ends that truly differ.

## What the method assumed

- **One price at both ends.** A slow area was told its neighbours' multipliers. It must be told them with the tolls.
- **Any projection will do.** The pump moves a flow to the area that missed it. A plain projection onto a limit hands part of
  that straight back, so the ties of such an area now weigh 100 times as much.
- **Flow is conserved.** It still is, since flows are measured at the middle and the areas supply the losses. The book
  ignores losses, which can only make an attempt lose to the best agreement.

Mean simulated seconds to a schedule, over 24 modelled studies of six areas with twelve tight rows:

| | All quick | One slow area | One slow engine |
|---|---|---|---|
| No limits | 55 | 180 | 172 |
| No tolls in a slow area's terms (weight 10,000) | 60 | 452 | 587 |
| Tolls, plain projection | 62 | 283 | 442, one refusal |
| **Tolls, weight 100** | 61 | 270 | 369 |
| Tolls, weight 10,000 | 60 | 265 | 355 |
| Weight 100 for any area that has ever missed | 61 | 297 | 411, two refusals |

I expected that memory to help, and it did not. With 10,000 a tie on which a limit hardly weighs can be moved 50 times the
miss, and one random study with unlimited ties ran to 1e8 MW. The steps over the ramps also failed to converge under such
weights, by up to 205 MW, so a weighted projection is always followed by a plain one.

Beside a slow area, tight limits still take half as long again, or twice. Its plan may pass a limit that it is never told.

## Shadow prices

Pricing's multipliers belong to the relaxation, and the published end prices to the committed units. Published together they
would not add up. So shadow prices are fitted to the end prices. That fit is the dual of a projection onto the cone of
allowed moves, which the same solver does.

## Random studies

`make differential` judges tiny studies that mix every feature, cold and intraday, against a central solve. Of 1,000 studies,
1,783 runs published and 111 proved that there was no schedule. Three reached the limit of processor time, and one of those had
a schedule. No bound or proof was false. Three studies were flagged, all through faults of the checks, since mended:

- With reactances, `check` forgot the losses that a single-bus area supplies (seeds 554 and 678).
- At a negative price it pays to turn a nearly idle lossy tie round. That dragged another tie beyond its reach, and a right
  price was called wrong (seed 609).

Harsher studies, with unlimited ties and slow areas, showed two missing proofs. A contradiction between limits and ramps needs
the *drift* of the limits' prices as its direction. And the direction that is guessed beside a slow area needs a toll at the
edge of its zone. Beside a slow area, 4 of 15 infeasible studies had ended at the deadline unproved. The second change mended one,
and the other three were not tried again. Such studies that have a schedule can also still miss the deadline.
