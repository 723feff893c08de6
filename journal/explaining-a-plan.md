# Explaining a plan

## The problem

A scheduling engineer found no output with a bus's price, a marginal unit or a binding line, and no statement of congestion income. The area's page had
no price, gain or history. Only Python reads a model, and only the gateway, in Go, serves the page.

## Where it is computed

| Option | Outcome |
|---|---|
| Store the duals with each plan, in the call that confirms it | Not tried. Every run would pay for it, the end prices can still change after that call, and stored versions would have none. |
| Compute it in the browser, or in the gateway | Not tried. It needs a second reader of every kind of model, and a second solver. |
| On demand: in the reader's process for the command, and by a worker for the page | Chosen. One package serves both. |

The page's questions do not go through the leader's pool of jobs, which is built round runs and their stored states. Each replica keeps its own in memory,
and tells workers of them in its replies to their probes. So there is no write, and no further call while no page is open.

The cost is a wait. With 679 units, 100 buses and 192 quarter-hours on two busy cores, the command took 3.0 s. The page had the plan after 1.2 s, the present
period's prices after 11 s (two dispatches, as that period had been kept), and the gain after 15 s. An answer for the whole horizon had 0.3 MB.

Three such areas shared two cores, and made warm runs of four rounds, alternately with no question open and with six:

| The answering process | Seconds with none | With six |
|---|---|---|
| At the lowest priority | 1.18, 1.52, 1.45 | 1.56, 1.91, 1.52 |
| Also paused during its worker's publishing calls | 1.31, 1.69, 1.38, 1.61 | 1.41, 1.32, 2.14, 1.95 |

The machine was too busy for these to show what the pause gains. It stays because a worker stands for one core. Where areas share cores, one area's
question still competes with another's call.

## Which duals

With flows fixed, a dispatch at a kink has many duals, and the solver's choice need not be the published end price. So each tie may trade 1 MW either way at that
price. The price was a marginal cost within 0.5 MW of the plan, so an optimum lies strictly inside that range, and every optimal dual then has that price.
If one does not, a note says so.

| Check | Result |
|---|---|
| 30 random areas with ramps, reserve, a store, losses and N-1, against an LP in angles that shares no code | All bus, reserve and shadow prices agree within 0.001, or a hundred-thousandth. |
| A PyPSA network, against PyPSA's `marginal_price` | The same. |
| Three full areas in two versions, 915 periods | No end price was missed by 1%. |
| Negative prices, shortage, solar, reactances, scarcity and price steps, at three scales of money, 432 periods | Nor there. |

Up to 39% of the periods of those small studies had no marginal unit in the area, as when a neighbour sets the price. Units that ramps link across periods
are not listed, since most ramp-limited units set no price. The reference LP at first gave zero for every price: it lacked Kirchhoff's current law.

The area's page has no shared limits. A gateway is not told of them, and the sum in a flow-based row would reveal others' flows.

## A green page under a restored coordinator

Such a coordinator refuses runs before any reaches an area. Its replies to the gateways' probes now carry one bit, which operators could already read in the overview.

## 60 areas and 192 periods

The dispatcher's page was given modelled replies with 150 ties and 120 limits, in Chromium without a GPU. These are single runs on two busy cores.

| Processor time | Before | After |
|---|---|---|
| Loading | 1.12 s | 0.93 to 1.46 s |
| A step to another period, median | 52 ms | 34 to 48 ms |
| Opening a comparison | 0.64 s | 0.31 to 0.50 s |
| While idle | 10% | 6 to 8% |

Each limit used to add up its areas' net exports itself, and each drawing checked every tie in every period against today's limits. What is left is mostly the browser's layout.
A lattice of 60 areas looked legible, which misled us: with the generator's grid, names overlapped at 1280 pixels. Boxes are now nudged apart, and a large map makes the page taller.

## A second reader

A separate script recomputed the bus prices from the binding lines' and contingencies' shadow prices, with its own shift factors. It also compared them with the
marginal units' costs and with the end prices after losses, and recomputed the congestion income. On four small areas and on two of 800 units, 100 buses and
192 periods, all with stores, prices agreed to 0.0003 and incomes to 0.005. At the larger size, on shared cores, `explain` took 4.0 s and `report --congestion` 5.2 s.
Kept periods, a what-if, a version that went back, and one from which the area was absent were explained too, but not recomputed.
