# Sweeps: branch and price for a few large units over a long horizon

## The problem

[Branch and price](branch-and-price.md) stopped at ten periods. With twelve, seed 810115 of the trial `costs` was published after 160 s, 29% too dear, and shed 53 MWh needlessly (W1630).
Seed 810129 was refused at its deadline (H1631).

The twin was not the cause. An unseen study with only quick areas, 820032, was 12% too dear after 44 s. Scouting and the moves must be lucky in several periods at once, and their patience ran out first.
The rule for a gross gap was kept: attempts had run to their end. They were the wrong kind of attempt.

## What was tried

| Option | Result |
|---|---|
| The whole tree at twelve periods | 810115 had a first agreement after 50 s, and no better one when it was stopped at 74 s. A root of that size is slow, and each period's holes multiply the tree. |
| **Windows of four periods, with the best flows kept outside** | 810115 is 0.1% too dear, and 820032 is the cheapest. |
| Ordinary attempts after the sweep | They gained nothing in six studies, and took 15 to 37 s. So they were dropped. |
| Ending the search after any whole sweep | **Wrong.** In the unseen 820240 one window ran out of rounds with most of the gap open, and the run was 28% too dear, where scouting had left 0.3%. The attempts now follow if a window was left with over 1.5% of the value traded to gain. That gives 0.3% again, and takes 820035 from 96 to 348 s. |
| The whole horizon until there is an agreement | Kept. In 810115 the first attempt fails, and a failed round of scouting had then dropped the twin. |
| Only windows of four | An update of 820032, whose tie has a ramp, stayed 6.3% too dear, where ordinary attempts left 0.9%. Three times the rounds changed nothing. Windows of six, seven and eight all came within 0.01%. |
| Windows of seven wherever a tie has a ramp | Beside areas at 4 s a call, two runs took 414 and 494 s, and gained almost nothing in their second halves. Beside a slow area only a gross gap now calls for them. |

The kept flows are ranges in the window's root, so no message changed. A window's bounds hold only within it, and the published gap bound does not use them.

## Unseen seeds

These are single rehearsals of the trial `costs` with `--periods 12`, without black boxes at 40 s, which are not swept. The engine that stands in for a real one solves a tiny area exactly,
so it has changed too for these horizons.

| | Before | With sweeps |
|---|---|---|
| **Seeds 820000 to 820035,** with windows of four only: 20 studies | | |
| Mean excess; over 0.5% too dear; shed needlessly | 0.98%; 6; 1 | 0.10%; 1; 0 |
| Median wait; processor time of all | 44 s; 434 s | 64 s; 589 s |
| Waits of the five with a twin's engine at 40 s | 204 to 383 s | 86 to 121 s |
| **Seeds 820203 to 820224,** with wider windows beside slow areas too: 12 studies | | |
| Mean excess; over 0.5% too dear; shed needlessly | 4.96%; 3; 1 | 0.55%; 2; 1 |
| Median wait; processor time of all | 44 s; 354 s | 85 s; 621 s |
| **Seeds 820216 to 820241,** before attempts could follow: 10 others | | |
| Mean excess; over 0.5% too dear; shed needlessly | 0.32%; 3; 0 | 2.85%; 1; 1, all for 820240 |
| Median wait; processor time of all | 41 s; 299 s | 87 s; 396 s |
| **Seeds 820505 to 820551,** of two areas, as the method now is: 8 studies | | |
| Mean excess; over 0.5% too dear; shed needlessly | 2.00%; 3; 1 | 1.98%; 1; 1, all for 820508 |
| Median wait; processor time of all | 43 s; 149 s | 68 s; 180 s |

Five of the first seeds had been looked at before the ordinary attempts were dropped. Two more of them reached a limit of 60 s of processor time before, and are now within 0.2%.
One more of the second, 820211, reached a limit of 200 s with sweeps while it was still gaining. Before, it was 1.2% too dear after 69 s.
So did 820506 and 820507 at a limit of 150 s, which had been 0.7% and 2.2% too dear. Their final costs are not known. 820223 reached its limit before, and is now the cheapest.
Two studies of 24 periods went from 0.44% and 0.03% to 0.08% and 0%, and from 44 s each to 94 and 117 s.

**What it costs.** A quick study waits about half as long again, and one beside an area at 4 s up to several times as long. Areas of up to six units now give alternatives for 11 to 24 periods too.
In five such studies, a run showed the prices of 19 of 21 units and the sizes of 19, against 20 and 18 without a sweep. Decoys matched 10 sizes against 7.

On a local cluster, 820032 was published after 11 s, within 0.001% of the central optimum.

## The pump beside a band (H1631)

The pump gives way to scouting once a fourth call to a lone slow area has failed to halve the mismatch. That rule counted only calls to a *pinned* area, and one with a [band](slow-areas-in-a-band.md) is not pinned.
In 810129 a shared limit keeps one flow 9.9 MW short of the slow area's only unit. Its solver gave the same answer to twelve calls in a row, and scouting began after 840 s.

The rule now counts the solver's calls. 810129 is published after 776 s, though 7% too dear and with 40 MWh shed needlessly, so it is now W920's test. W920's last seed, 7701, was refused for the same reason, and is now the cheapest after 892 s.

Fifty unseen tiny studies beside a slow area at 40 s, from seed 820401, had the same costs and waits before and after. None was refused or shed load needlessly, and three were 0.5 to 5% too dear.

## What did not yield

All but W1632 and a part of W1180 have since been mended: see [what a window spends](what-a-window-spends.md) and [W1180](bugs/w1180-the-best-units-at-dear-flows.md).

- **Hard windows (W1702).** The unseen 820508 is 15.6% too dear, where it was 14.2%. Windows of two or three periods left 15.6 to 22%, and twice the rounds did not help.
  In 820240 such a window had 21 open nodes after its 200 rounds, and no agreement, since the lowest node comes first. Going down one side to a schedule was not tried.
- **A slow engine without a twin (W1700).** In 820222, pricing takes 320 s at 4 s a call, and the sweep is cut short at 720 s. It is 5.6% too dear, where it was 55%.
- **An engine at 40 s (H1701).** In 820014, its plans still swing by 60 MW after 19 calls, and pricing never ends. A proof can take the place of pricing only up to ten periods.
- **Reactances (W1180).** In seed 7038 the proof does not stall. The simplex calls its root unbounded after 18 mixtures, in a long series of steps without length, and the root is given up. A least pivot of 1e-6 changed nothing.
  Passing over such rays got beyond the root, but five windows of two or three periods then failed in the simplex too, and the cost stayed 27% too high. Neither was kept. A guess is that the areas' rows of market flows nearly depend on each other.
- **W1632.** It is 10.5% too dear after 767 s. Pricing takes 394 s and fixing 142 s. A surplus of 35 MW at noon then goes round the areas until the premium is at its cap and jumps have made it 77 MW.
  Only then is the slow solver called, and its residual rises from 9,900 to 730,000. No later attempt ends in time. Its areas are too large for alternatives. No fix was tried. One would call that solver sooner, at flows that have not jumped.
- **W1636** was 0.7% too dear in one rehearsal, where it had been 4.4%. It is meshed and has no sweep, and its calls are timed, so that may be chance. It was [later mended](bugs/w1180-the-best-units-at-dear-flows.md), though no test has its seed.

## On real clusters, by an independent test (W1801)

Eight unseen studies of 11 to 24 periods each had a first run and two updates, with three replicas and a deadline of 90 s. A leader was killed in 11 of the 24 runs.
All were valid and within their bounds. Six were over 0.5% too dear, and two of those by 17% and 26%. All six had `wide_gap`, and had searched until their time ended.
The machine was starved: the host took up to 60% of its processor time, and those runs made 2 to 12 rounds a second.

The dearest was `LumpyDraw(918100, 19)`, of two areas. Its first agreement costs over twice the optimum, and the windows then gain in small steps. It was run five times more:

| Deadline | Rounds | A gateway's leader was killed | Excess | MWh shed, for the optimum's 34 |
|---|---|---|---|---|
| 420 s | 1,965 | No | 0.06% | 34 |
| 420 s | 2,336 | Yes | 16% | 70 |
| 300 s | 1,399 | No | 0.06% | 34 |
| 300 s | 1,398 | No | 32% | 110 |
| 300 s | 1,354 | Yes | 13% | 66 |

So the failover is not needed for it, and the same study can end well or badly after as many rounds. A rehearsal at 0.05 s a call ends 0.07% too dear.
The cause was not found. It was not run on a cluster with the default deadline, or with more than one worker an area.
