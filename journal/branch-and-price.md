# Branch and price for tiny studies

## The problem

An area of a few large units has holes in what it can export. [Scouting](scouting.md) and consulting went round them by chance. They could shed load needlessly, and never
ended with a proof, so nearly every tiny study used its whole time for improving. `make differential` missed some of that: it counted shedding only if the optimum shed nothing.
It now counts over 0.5 MW more than the optimum sheds, at a higher cost.

Five methods had been tried as prototypes. Branch and price was chosen since it sends only exports and residuals. A quicker one sent each area's supply steps.

## Decisions

| Question | Choice | Why, and what else was weighed |
|---|---|---|
| The linear programme | A simplex of our own, of 250 lines | Gonum's has no bounds and returns no duals. HiGHS would need cgo, or a Python process beside the coordinator. No other Go library was looked for. |
| Several alternatives at once | One order in each of six branches | The gateway already spreads branches over its workers, and stores each answer. A lost worker costs one alternative. One order for several would have needed all that again. |
| Rounding | Two digits of the distance from the residual that the coordinator expects | That is the column's reduced cost, which goes to zero. Two digits of a residual of 50,000 could not prove a gap of 50. That was not run. **So the rounding hides little from a coordinator that asks again,** which any such proof needs. |
| Ranges | Soft, at a premium that rises for as long as it is paid | Every call then has an answer, any premium gives a true bound, and no engine's "infeasible" need be believed. |
| What is split | An area's draw, if its ties meet at one bus | A hole in a net export is a diagonal strip, which ranges on single ties never cut off. |
| Which areas | At most 6 units, 10 periods, and 64 units and stores times periods | With 24 periods and two convex units, engines that pricing brings within 0.2% failed that test. With 12 to 16 units, networks and four periods, an intraday run took minutes. |
| When | After the first attempt. Beside slow areas or engines, after their first plan. | In one study at 40 s a call, pricing ended after 8 of the 12 minutes. Beginning after four plans, 39 such studies had a median wait of 334 to 421 s, against 265 to 292 s. |

## What failed, or gained little

Rounds are summed over 16 of the harder quick studies. The figures are single runs, on seeds that were used for tuning.

| Trial | Result |
|---|---|
| The main branch leaves pricing for the proof | Beside a slow area, the proof's own stopping test can take longer than pricing. A study that had been published was refused. Pricing now goes on in the main branch. |
| Multipliers confined near the best so far | 5,446 rounds to 5,056. Kept for quick areas. |
| Splitting a node sooner (roughness 2 for 0.5) | 5,446 to 5,987. |
| Strong branching on the known columns | 4,385 to 4,588. Not kept. |
| A soft premium for candidates, remembered holes, and following a slow area | 4,385 to 4,206. Beside a black box, 2 of 53 studies over 5% too dear became 0 of 55, on the same seeds. One study had met the same hole of 4 MW in 25 nodes, at 40 s each. Their gains were not measured apart. |
| A split wherever a plan missed under the soft premium | Where the columns hardly differed, the same node was split 165 times in a row. The columns must now differ by half the miss. |
| The premium left out of an answer's change | A change of -9,000 was offset by the premium, and its last digit kept nodes open. |
| Bids on exports for an engine's draw | Falling prices cannot state losses on both sides of zero: a bound of 27,180 at the optimum. The engine now gets ties without losses. |
| An ordinary attempt in turn with the proof, and bids without width | Neither mended the next case. Not kept. |
| The stand-in for an engine, at the optimum's own flows | Its dive missed them by 20 MW at 15,000 a MW, and the tree then left the optimum out. A tiny dive that ends on such a bid is now solved exactly. **That changes the stand-in,** so the engines' figures are not comparable with earlier ones. Before it, 46 unseen studies with quick engines had none over 0.5% too dear. |

## Unseen seeds

Seeds 700000 to about 700183 of the trial `costs`, a third of them scarce, were rehearsed once each, with rounded changes and six workers. That is 183 studies, and not the 1,000 that the targets ask for.
The limit of six units, the grain of a kW and the rule against that chain of splits were added afterwards. The first column of figures is for 55 studies from seed 400000.

| | Before | Now | Target |
|---|---|---|---|
| Calls of up to 4 s, or a twin: studies | 44 | 143 | |
| Shed needlessly; over 0.5% too dear | 0; 3 | 0; 0 | 0; 0 |
| Proven, of those whose solvers prove bounds | 4 of 37 | 113 of 113 | 99% |
| Median wait with quick areas; with a twin | 86 s; 136 s | 16 s; 20 s | |
| A black box at 40 s: studies | 11 | 40 | |
| Shed needlessly; over 5% too dear | 0; 0 | 0; 0 | 0.2%; 1% |
| Median wait, with the built-in solver; with an engine | 258 s; 523 s | 335 s; 398 s | |
| Refused; false bounds | 0; 0 | 0; 0 | 0.1%; 0 |

An earlier version proved 176 of 178 other unseen studies. With one branch, as beside an area with one worker, it left one of 39 black boxes' studies 7% too dear, and one shedding 1.3 MW needlessly.

On three real replicas, with the leaders of the coordinator and of a gateway killed during the proof, a study was proven after 22 s with one worker in each area, and 14 s with three.

**What it reveals.** In ten tiny studies, an ordinary run showed the price or the size of 46 of 49 units, against 48 without alternatives. Decoys matched 13 and 19 times. Sizes alone were 39 against 38, but their
decoys 2 against 14, so sizes are now shown more surely. A change is no finer than what a kW is worth, so that asking again with the same terms shows no more digits.

Scouting and consulting are kept. They still serve every study that is not tiny, and no ablation was run on those.

## What is left

- A black box at 40 s a call is often not searched in time. Seed 7161 is 10% too dear, and flagged. Seed 7302 is still refused. Small changes to the search moved it between 0.5% too dear, three times the least and a refusal.
- A scarce study of narrow units, such as [W471](bugs/w471-an-engine-beside-a-twin.md)'s, takes about 800 rounds to find its schedule, and gets no proof.
- An engine that proves nothing can make the tree leave out the optimum. Its runs keep `wide_gap`.
- Longer horizons get no proof. Among them are a day with five units and five ties with reactances that has no schedule after 30 s (H711), and [H582](bugs/h582-small-shortage-in-a-loop.md).
- An area that has lost one of the proof's states has the whole run start over.

## Two small bugs

**Multipliers that were "not finite" (H731).** An engine that was short by less than the validator's tolerance reported no shortfall, but quoted its price. The cap on multipliers applied only while
an area was short, so they tripled in each round until they passed 1e18. They now stop at 1e16 in any case.

**An end's first step ([B57](bugs/b57-an-ends-first-step.md)).** On a tie with a ramp limit of 0, the ends were published 0.17 MW apart, and no later plan could keep the ramp from both. An agreement now needs each end within one ramp
of the schedule. What is left takes a limit or a ramp that is tightened afterwards.
