# One pump instead of auctions

## The problem

[Repair by auction](integers.md#repair) had three faults. At full size it took 40 to 90 of a run's
rounds, because settling began again after every auction. It did not solve studies with only one
commitment that fits: 9 of 24 such puzzles had no agreement after 150 s. And with a slow area it needed
a second protocol of misses and bids, under which hard small studies took 880 s or were refused.

Figures are single rehearsals on twelve full-size tuning studies, with [size classes](size-classes.md).

## Options

| | Rounds | Gap bound, % | Worst excess over the best known, % |
|---|---|---|---|
| Auctions | 88 | 0.022 | 0.01 |
| Auctions, with faster-growing weights | 72 | 0.022 | 0.00 |
| Auctions, resuming from just before the prices ran away | 62 | 0.029 | **0.11** |
| A pump after six rounds of settling, with premiums for all periods alike | 40 | 0.022 | 0.02 |
| The same, stiffening the dive where an area stays off target | 41 | 0.028 | 0.05 |
| **A pump that is the confirmation, with a premium for each period** | 37 | 0.019 | 0.00 |
| The same without the tilt | 40 | 0.019 | 0.01 |

The pump was written for the puzzles alone, after letting an auction's leader jump at random (b3e933a) had
still left 9 unsolved. Then a full-size run fell into it by accident and closed 117 MW in five rounds.
On 35 small studies it matched the auctions (0.076% against 0.078% to 0.116%), so they could go, together with
fine settling, two kinds of task and a flag on the border. Both are in f9e8c4e, and 7662bc0 removed the auctions.

All 24 puzzles are now solved, in 52 to 199 rounds.

## What went wrong on the way

- **A premium for all periods alike rose too fast.** An area paid 110,000 to close 0.65 MW that a
  neighbour's neighbour had to spare. Premiums now rise only where a period stays open.
- **Two areas at their limits handed 0.4 MW back and forth**, since neither cared which tie it missed.
  Hence the tilt.
- **Jumps and exact searches came too early.** A jump of 1,400 MW to mend 0.4 MW added 0.05% to the cost,
  and one exact search took 9 s. They now wait for rounds 9 and 12, and jumps start small.
- **The area's last quote was a bad price to offer.** Where it was more than the premium away from the
  true one, areas left their targets by 1,400 MW. Two small studies ended 0.8% and 1.3% too dear, and one
  with a slow area 0.17%. The offer now spans the converged price and the latest (b79feb6).
- **An area without ties has no premiums**, and the solver took the largest of none. Eight rehearsals were
  refused before any test was run.

**Wrong guess:** that the pump's mismatches would point to a proof when not even the relaxation can agree.
On three studies that lack 5 MW inside a puzzle, the puzzle's other periods spoiled the direction. That
was never committed. The proof comes after the pump has given up, in round 118 to 142 and 17 to 25 s.

## Slow areas

A slow area is asked last and has its way, so it needs nothing of its own. At 40 s a call, and 2 s elsewhere:

| | Seconds | Its calls | Worst excess, % |
|---|---|---|---|
| Full size, one slow area, 12 studies | 296 to 410 | 6 to 7 | 0.02 |
| Full size, two slow areas, 11 studies | 300 to 448 | 6 to 9 | 0.04 |
| Small areas, one slow, 34 studies with both puzzles | 340 to 624 | | 1.95; two over 0.5 |

A small slow area commits alone and gets no second thoughts, which is where those two lose.
