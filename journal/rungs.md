# Fixing units in rungs

## The problem

At eb95a54 the areas fixed a share of their fractional units in each round, with one clearing between rounds. On [hard days](suite.md)
one clearing does not make up for a large rounding. The next units were then fixed at prices that were wrong, and a study with
rival stations behind one corridor was up to 6% too dear or found no agreement.

## The options

All figures are rehearsals on tuning seeds. The last three rows are from [the ablation](ablation.md), on 160 runs.

| Option | Result |
|---|---|
| A share of the fractional units in each round, as before | Of 8 small studies with rival stations, 4 were given up and the others were up to 6% too dear. |
| Rungs by size, with no pricing between them | 7 more misses than the last row, and 9% less wait. |
| Rungs, and pricing again until the estimated gap is small | 4 more misses than the last row. Rival stations lose most. |
| **The same, and a rung that clashes is taken again by one area after another** | Chosen. Rival stations were within 0.05% of the best known where they agreed, but 3 of 8 still ran out of processor time. |

Earlier trials had suggested rungs by size. The price is more rounds in small studies, where every rung upsets the market:
studies of 5 to 40 units an area took 125 rounds in the median, against 70, and came out about half as far from the best known schedule.

## What failed

- **Deciding again from the state of the clash.** Both areas reversed their decisions at once, and then reversed them back.
  The rung must start again from before the clash.
- **Taking turns without forcing the rounding.** The first area saw the same prices as before and made the same choice.
  It now rounds away from the side on which the areas erred together.
- **Polishing large fleets.** It took 90 s of processor time and gained nothing, so areas of 200 units or more skip it.
- **Ramps in the clearing.** We guessed that pricing was slow because the clearing ignores the ties' ramps. A study with its ramps
  removed priced no faster, so we did not build that then. [It tightens the bounds](clearing.md), though.

## When taking turns does no better

The forced rounding can be the wrong one. In a study of two units it left an area short, and the run then took turns again at every later rung, for
hundreds of rounds. The clash is now kept, and restored if the turns end further from calm. The attempt then takes no more turns. On 40 small
tuning studies the misses were the same, and the longest run fell from 492 rounds to 293.

## Borders with no practical limit

These were up to 26% too dear, for a reason that had nothing to do with integers. The opening weights were scaled by the ties' capacity,
which was 1e9 MW, and the bound exploited the smallest difference between two ties' prices. The capacity that scales the weights
is now capped, and ties at nearly one price get one price for the bound. None of eight tuning studies misses at either size, where all did.

One reporting study, with a network in every area, [never passes the stopping test](earlier-figures.md#the-suite). Wider zones did not cure it, and neither did
joining the ties on which an area itself quotes one price. We kept neither change.

## What is left

A study of a few units an area can still end several per cent above the best known schedule, in about one case in ten, and its `gap_bound` is then wide.
With rival stations the bound stays loose even where the schedule is good, because the relaxation itself is.
