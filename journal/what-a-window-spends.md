# What a sweep's rounds were spent on

## The problem

A [sweep](sweeps.md) published seed 820508 of the trial `costs` 15.6% too dear after 139 s of 900 (W1702). Another study needed 1,300 rounds before it stopped shedding, which a
busy machine did not give it (W1801). Shorter windows and more rounds had both failed. A trace of every node showed four causes.

1. **A candidate's soft premium applied to the kept periods too.** Wherever the kept flows made an area shed, it left them by hundreds of MW. So the try showed nothing of the window, its plan was no column, and the wrong area was split.
2. **Multipliers were confined to one typical price about the node's center.** A window begins at the whole horizon's, and needs the shedding price. Its estimate crept for ten rounds and more in each node.
3. **The lowest node came first.** One window had 26 open nodes after its 200 rounds, and had tried no candidate.
4. **A window that ran out of rounds was dropped,** with 106,000 left to gain, and the wider windows with it.

## Options

These are single rehearsals of 820508. The figure is the gap at which the sweep stood, and the optimum's is about 336,800. A 1% dearer schedule adds 5,500.

| Option | Gap | After so many rounds |
|---|---|---|
| Before | 422,106, and it ends | 916 |
| Windows of 1 and 2 periods first | 517,263 | 1,050 |
| The cheaper child first, alone | 417,168 | 1,172 |
| The same, with three times the rounds for a window | 620,798 | 1,302 |
| Free multipliers, alone | 594,969 | 1,038 |
| Free multipliers and a firm premium | 422,101, and it ends | 562 |
| Free multipliers, and a premium that is soft only inside the window | 422,122; 379,540 | 551; 1,728 |
| The same with the cheaper child first | 422,113; 341,806 | 514; 1,539 |
| The same, but with a radius that triples as the estimate rises | 422,305 | 799 |
| **Free multipliers, a firm premium and the cheaper child first** | 422,111; **336,800** | 697; 1,495 |
| The same on the whole horizon, without windows | 606,053 | When stopped, after 3,000 calls |

A premium for each period would have needed a new field, and did no better than a firm one. An unsearched window now waits for another turn with twice the rounds.
That rule was not needed for this seed, and its own gain was not measured.

### Why proofs are as they were

Ten studies of four periods took these calls in all:

| Before | Free multipliers | Smoothed by 0.5; 0.8 | A growing radius | Free, and the cheaper child first | And firm |
|---|---|---|---|---|---|
| 7,180 | 7,477 | 8,626; 9,736 | 7,295 | 7,205 | 7,172 |

So the radius was first deleted everywhere. But the scarce study of `test_an_engine_beside_a_twin_sheds_little_more_than_it_must` was then over 5% too dear when its time ended, and it came back for proofs.
Splitting in a known hole before the node had converged took 6,481 calls, but one run then ended with its first agreement, at sixteen times the optimum. It was not kept.

**Wrong guess:** that a call could be made much cheaper. HiGHS takes 25 to 30 ms for two units over twelve periods, nearly all at the root, where the relaxation alone takes 1.3 ms and has 17 to 37 fractions.
Switching off presolve, probing, symmetry or strong branching gained at most 38% in one study, and nothing in the others.

## Results

The comparison is with cf1a10e0, in single rehearsals of twelve periods unless stated.

| Study | Too dear, before | Now |
|---|---|---|
| 820508 | 15.6%, shedding 30 MW | 0.00%, after 245 s for 139 |
| 918100, of 19 periods, with one worker and 300 s | 17.6%, shedding 38 MW | 0.04% |
| 820222, beside an engine at 4 s | About 6%, by its gap in the trace | 0.08% |
| 820014, beside an engine at 40 s | Refused | 1.4% |
| Unseen: 301026, beside an engine at 4 s, stopped after 70 s of processor time | 119%, shedding 64 MW | 0.02% |
| Unseen: 301100, 301112, 301132 and 301010, with quick calls | At most 0.33% | The same |
| Unseen: 301018, 301046, 301050, 301062 and 301042, beside an engine at 40 s | At most 1.6% | The same |

The last rows beside engines include [the sooner end of pricing](bugs/h1701-swinging-plans-outlast-the-deadline.md). Without that, 820222 went from 6% to 25%, so a study beside a slow engine still needs luck.

**What it costs.** The three quick studies that were swept without need (820032, 301100, 301132) took 3 to 27% more calls. Their waits rose from 92, 102 and 103 s to 150, 128 and 152 s, with six workers at 0.25 s a call.

## What is left

Ten unseen studies give no rate. A gross gap still ends the attempts after a count of rounds, and a sweep ends at 2,500, since a gateway gives 3,000 alternatives.
