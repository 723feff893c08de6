# From prices to whole commitments

The dive described here still stands. Its steps are now [whole size classes](size-classes.md), and
[a pump](pump.md) has replaced the auction and the exact agreement.

## The problem

ADMM converges on the relaxation, and nothing says that it does on whole commitments. Earlier trials
had each area solve a MILP at once, and ended 1-24% above the bound with shortfall left: every area
rounds down and counts on the others. A dive between rounds reached 0.38% on lumpy areas but was too
slow at full size, and repair was left open.

All figures here are single rehearsals of 22 to 28 studies of 2 to 12 areas and 20 to 90 units,
as per cent above the best central schedule found in 600 s. A run's cost is noisy: the same study
moves by half a per cent between two near-identical settings, so only the means and the worst cases
mean anything. Runs that passed the batch's time limit (0 to 3 a row) are left out.

## The dive

Each round, an area fixes a share of what is fractional, largest unit first, trying each stretch both
ways. Units that were never fractional stay free, and follow the prices.

| Setting | Mean | Worst | Rounds |
|---|---|---|---|
| 16 rounds, penalty x20 in all; a unit's most nearly on stretch first | 0.13 | 0.66 | 106 |
| Its most doubtful stretch first (**kept**) | 0.08 | 1.02 | 101 |
| By size times doubt, instead of by size | 0.41 | 2.16 | 119 |
| Penalty x3 | 0.24 | 1.21 | 158 |
| Penalty x200 | 0.16 | 1.22 | 67 |
| 30 rounds | 0.06 | 0.32 | 119 |
| 30 rounds, penalty x60 | 0.42 | 2.51 | 131 |

**Wrong guess:** that a longer dive was the answer. Its first good row was luck, as the last shows.
What the bad runs had in common was one early decision about one large unit.

**Polishing** attacks that. Once it is whole, an area solves its relaxation with nothing fixed, takes
the fixings that this solution would change, reverses one, dives again around it, and keeps the result
if it is cheaper.

| Penalty x60, 16 rounds | Mean | Worst | Processor seconds |
|---|---|---|---|
| No polishing | 0.22 | 2.17 | 37 |
| All areas at once, twice | 0.05 | 0.22 | 48 |
| A third of the areas at a time, twice each | 0.00 | 0.17 | 48 |

We kept halves taking turns, which waits for four such rounds instead of six. An area within 0.03% of
its own relaxation does not polish, so the full size pays one solve for it.

Some fleets have a relaxation that is several per cent below any commitment, and the dive is then a
poor guide. On the ten loosest studies we had:

| After 60 solves of polishing | Mean | Worst | Processor seconds |
|---|---|---|---|
| Nothing more | 0.47 | 2.17 | 35 |
| HiGHS for 4 s on the units in doubt | 0.34 | 1.71 | 38 |
| HiGHS for 4 s on all units | 0.37 | 1.71 | 34 |
| HiGHS for 10 s on all units, in more areas | 1.70 | 12.86 | 44 |
| Polishing on to 250 solves (**kept**) | 0.31 | 1.42 | 45 |

HiGHS was tried in 97ba2f2 and removed in 6cc61fd. It gained no more, and its time limit made runs
unrepeatable. The same commit removed a rule that raised the penalty wherever an area stayed off
target during the dive: on 28 mostly hard studies, 66 rounds instead of 77, but 0.27% instead of 0.21%.

A run whose proven gap is over a tenth of the value traded makes a second pass in another way, and
keeps the better. That is the net under outliers such as the 12.86% above.

## Repair

About two runs in three end the dive a few MW short in some period, with every area at its reserve
limit. Settling shows it: the weights grow and the multipliers run away, in exactly the areas that
could help, however many ties away they are.

| Design | Mean | Worst | Rounds |
|---|---|---|---|
| Those areas release their fixings near the period and dive again, more stiffly each time (until dd00b68) | 0.00 | 0.17 | 100 |
| An auction: each searches for a commitment that closes the whole gap, and the cheapest wins (from 9529dc3) | 0.06 | 0.66 | 59 |
| The auction, settling afresh after it, with tempered prices (**kept**) | 0.02 | 0.38 | 71 |

Releasing took 30 rounds or more an attempt and often failed the same way, because a dive rounds a
3 MW share of a unit down every time. It never solved the two studies whose commitment is unique,
and the auction solves both, though not every study of their kind within a minute. An auction is also never worse for the losers, who keep their state.

What failed on the way:

- **The price of shortfall poisoned the market.** An area that one rounding left short quoted 3,000
  times the typical price, and the others fixed units on it. Two studies never recovered. Answers
  are now tempered to four usual prices while committing.
- **Resetting only the repaired periods** left runaway multipliers in the next ones, through the
  ties' ramps, and these looked like new gaps. All periods are reset now; it costs about 8 rounds.
- **The cheapest bidder always won**, and in a puzzle that needs one area to overshoot and the other
  to come back, it undid its own last move. From the fourth attempt areas take turns.
- **A desperate bid won** because nobody else bid. There is now a reserve price, which rises fourfold
  with each attempt. At first it rose only after auctions that nobody won, and so turned away the very
  bid that would have matched another area's overshoot: of nine puzzles of the two-area kind, 2 were
  solved in 40 s before that was found, and 5 after.
- **The pin was cheaper than the last MW.** In a toy where most units cost next to nothing, 300 typical
  prices was less than the dearest unit's, so the area preferred to miss its target, for ever. Pins
  and shortfall are now priced above an area's dearest unit too.
- **Settling to 0.025 MW never ended**, because the solvers' penalty had its first breakpoint at
  0.05 MW. It is at 0.004 MW now.

Two more guesses were wrong, and were never committed. That stiff weights made areas go short to hide a
gap: raising the price of shortfall with the weights solved none of the five hardest toys. And that a
random walk would get out of dead ends: forcing a random move after four fruitless auctions left 9 of
16 unsolved in 45 s, against 5 or 6 without.

## Exact agreement

The promise allows 0.5 MW, which would be free energy if we leaned on it. After settling to 0.2 MW,
every area solves with its flows pinned. One that cannot meet them gets its way and its neighbours
go again, five times at most. If all mismatches together are then above 0.25 MW, the run settles
finely and tries once more.

## Left open

- No proof that *whole* commitments cannot agree: such a study is refused at its deadline.
- Toys of 2 to 12 units an area are not always solved. [docs/performance.md](../docs/performance.md)
  has the count.
- An area cannot tell the coordinator how its gap compares with its cost, since that would reveal the
  cost. So the run cannot tell a poor pass from a loose relaxation, and repeats both.

## Found by the last sweep

A hundred studies that nothing had been tuned on showed what the fix for the cheap pin had done. The
California units of pglib-uc have last cost segments ten thousand times steeper than their typical
price, so a pin priced above the dearest unit made areas pay almost anything to close a MW. One study
of seven small areas cost 6.70 million, where the central solve found 5.82. The pin now starts at 300
typical prices and rises fourfold with each failed try; the same study costs 5.75 million. Three more
with such fleets moved by 2% or less either way.

The same sweep refused a two-area puzzle of 48 periods. With one period left to mend, eight fruitless
auctions threw the other 47 away. A pass now gets more patience the more it has mended.
