# Growing to 60 areas

**Problem.** The coordinator's time a round should grow about as ties × periods. The first run of 60
areas, 150 ties and 96 periods used 615 ms of its processor a round, and 2 GB. Three causes:

1. **The clearing** factorised a dense ties × ties matrix, once for every tie that reached or left its limit.
2. **`Progress`** worked out the mismatch on all ties after each area's answer: areas × ties × periods.
3. **Checkpoints** of several megabytes went to etcd four times a second, and etcd keeps its last few
   hundred entries in memory. They are now written less often in proportion to their size. The peak
   fell to 490-550 MB, on another machine.

## The clearing

`go test ./internal/admm -run '^$' -bench Round -cpu 1`, in ms a round, on a busy machine. The grid is a
torus, which fills in more than a real map does.

| Ties × periods | 30 × 48 | 30 × 96 | 75 × 96 | 150 × 96 | 300 × 96 |
|---|---|---|---|---|---|
| Dense active set (9ce4ae7) | 4.6 | 7.4 | 30 | 137 | 954 |
| Projected over-relaxation (687ce5b) | 19 | 42 | 120 | 347 | 925 |
| **Sparse active set, mismatch once a round (bf785af)** | 0.9 | 1.2 | 4.0 | 10 | 30 |

**The wrong guess.** The floor under the split weight bounds the condition number at about 600, so an
iterative method is linear in theory, and relaxation is twenty lines. We expected 200 sweeps. It took
2,600 to 4,700, more with every increase in over-relaxation from 1.5 to 1.8, and at its limit of 5,000
it still failed the optimality test when weights lay far apart. Flows round a loop are held only by
the small split weights, and one tie at a time can hardly move them.

**What stayed.** The Hessian is a diagonal plus one rank-one term for each area. By Woodbury's identity
a Newton step is then a resistor network with a node for each area, which Kron reduction solves in
about linear time and without a subtraction in any pivot. The active set holds and releases many ties
in a step. It is exact, as before, and it removed our only use of gonum.

## Why it is not quite linear

The profile shows two causes, which multiply.

| Ties, with 96 periods | 30 | 75 | 150 | 300 |
|---|---|---|---|---|
| Multiplications for each tie in one elimination, because of fill | 3 | 8 | 16 | 33 |
| Newton steps a period, since more ties give more chances that one meets a limit | 1.6 | 2.3 | 2.8 | 3.6 |
| ms a round, before (6b0a33f) | 0.58 | 2.0 | 5.7 | 18 |
| **ms a round, with each conductance kept once and zeros skipped (75ffe5d)** | 0.61 | 2.0 | 4.8 | 13 |

The times are medians of three, taken alternately on an idle machine. No flow moved by more than 5e-12 MW.

Releasing ties before the first step, or also after a blocked one, saved few steps and no time that we could
measure, so neither stayed. No ordering avoids the fill: elimination on a mesh takes n^1.5 operations (George 1973).
A multigrid solver would, but it would be inexact and many times as long, to save 2 ms of a round that takes
150 ms at 150 ties. Checkpoints and messages are the rest.

## Whole runs at earlier commits

On a quiet 32-core machine. On eight busy cores, before the clearing was rewritten, the first study was refused at 300 s.
[Performance](earlier-figures.md#growth) has the final system's.

| Options | Commit | Seconds | Rounds | `gap_bound` | Coordinator: ms a round, MB |
|---|---|---|---|---|---|
| `--generators 20:90` | d7eab33 | 197 | 166 | 0.06 | 151, 492 |
| `--generators 20:90 --fleet ferc --seed 2` | d7eab33 | 233 | 90 | 0.25 | 218, 494 |
| `--generators 10:20 --seed 3` | d7eab33 | 199 | 124 | 0.84 | 153, 552 |
| `--generators 20:90 --fleet ferc --seed 2` | 7dd0c0b, with the pump and the new simplex | 87 | 72 | 0.24 | 156, 325 |
