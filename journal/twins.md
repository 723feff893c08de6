# Twins

**Problem.** Twelve integer-only engines at 40 s a call took 441 s in the median, and up to 850 s. Nearly all of their eleven calls
went into finding prices, which needs no whole unit commitment.

**Decision.** A convex model inside each area answers the rounds. To the coordinator that area is an ordinary quick one, until it
confirms. Each engine then plans once for firm targets, and walls and redispatches close what it misses. The least possible wait is
one call, 40 s.

Unless a figure says otherwise, it is from a rehearsal of twelve full-size areas on a busy machine. A full call takes 40 s, a redispatch 4 s
and a twin's round at least 0.25 s. The engine is the built-in dive behind bid steps. Gaps are proven, as a share of the cost. The design was
tuned on seeds 10000 to 10018, while the pricing and the solvers were changing too, so only figures within one table or sentence compare.

## Results

`python -m bench suite twins approximate-twins mixed-days --size full --seeds reporting --count 20` plays twenty fresh studies: ordinary, scarce and
solar days in turn. A second checker accepted every schedule. Pairs are the median and the worst.

| Twelve engines with | Cold, s | After a new forecast, s | Cold cost over the best known | Misses |
|---|---|---|---|---|
| Their relaxations | 54, 97 | 45, 181 | 0.001, 0.206% | One solar day was dear. Sixteen cold gaps were proven within 0.1%, and the widest was 0.28%. |
| Twins 5 to 10% off, doubted at a regret of 1% | 138, 666 | 132, 900 | 0.026, 0.302% | Two were dear. One intraday run took 810 s, and one was refused. |
| The same, doubted at 2% | 138, 186 | 131, 725 | 0.026, 0.302% | Three were dear, by 0.13, 0.21 and 0.30%. |

The first two rows are from commit 6dd4c33d. The third is no fresh measurement: it repeats only the four studies that had missed, at 02f091fb,
after the threshold had been chosen on them.

`python -m bench real-engines` gives three areas of 24 periods a third party's engine. Each row is one study.

| Engine | Its relaxation | A file that lacks a fuel budget and an inertia rule | No twin |
|---|---|---|---|
| Egret, 60 units an area | 1 call, 44 s, gap 0.075% | | 10 calls, 400 s, 0.02% dearer |
| HiGHS on MPS files, 100 units | 1 call, 45 s, gap 0.032% | 4 calls, 171 s, 0.04% dearer | 10 calls, 400 s, 0.02% cheaper |

With 192 quarter-hours and 100 buses, eight full-size areas took 52 s at a gap of 0.062%, and thirty areas of 240 units took 58 s at 0.136%.

## Firm targets on scarce days

Ordinary days closed in one call and one or two redispatches from the first trial. Every difficulty came from scarce hours, in which
every area is at the edge of what it can do.

| Change | What it gained by itself |
|---|---|
| Walls yield where they contradict each other | As hard rows they sent the flows thousands of MW astray, and an intraday run on seed 10001 took 653 s. |
| The twins first settle to within 2 MW, under doubling weights | Pricing stops on money, and left targets up to 820 MW outside a network's reach on seed 10009. That run went from 111 s to 70 s. It costs an ordinary day 1 to 4 s. |
| The premium is 200 typical prices ([now 15](bugs/kw3-firm-targets-shed-load.md)), plus only three of the hour's own | With thirty of its own, seeds 10003, 10006 and 10015 closed in one call, but at gaps of 0.26, 0.16 and 0.52%. With three they take two calls, and all end at 0.15%. |
| Where walls contradict, only one area plans afresh | When all shared the last MW, several started a unit for it: 0.54% on seed 10006, against 0.10%. |
| That area is one that missed its firm target | It has rounded a marginal unit down. I first chose among the others, since they had shown no limit, and got 0.26 and 0.54% on seeds 10003 and 10006, against 0.15%. Seed 10015 lost by it: 0.09% in three calls became 0.15% in two. |

On eight areas of 192 quarter-hours, a premium of 10 typical prices gave the same gap as 200, and took one more redispatch.

**Settling by redispatch failed.** After the firm call, eight rounds of ADMM at fixed commitments should have evened out the areas' prices.
They narrowed the gaps of three small studies by 10 to 30%, widened a full-size one, and took 36 to 44 s. Commit ce92752c has it.

## Correcting an approximate twin

A probe gives one point of the engine's supply curve in each period, and one cost. The area's cost is then taken to be a multiple of
the twin's, plus a price on each export, plus a constant. The constant makes a plan's residual its *regret*: how much worse it is than the
corrected twin foretells.

- **Scaling by cost** was my first guess, and was as good as any for twins whose costs are merely off: after one probe their prices were
  within 1% on average. But a rule that keeps units running raises the cost and lowers the prices. There it scaled the twin by up to 1.48 the wrong
  way, and three MPS studies of three still differed after five probes.
- **Scaling by the median ratio of prices** cost the same on the first kind (0.003 to 0.03% over the best known), and passed the test on
  four MPS studies of four, in two to five probes. It was kept.
- **Counting a scarce hour at its full price** in that test let two scarce days stop after one probe, 0.14 and 0.15% dear. It was removed.

Those MPS twins are far off, by 10 to 50% of the cost. Their final regret was 1.3 to 1.9% of the value traded. Whole units alone cause as much on scarce and solar
days, and there falling back ended no cheaper, or not at all. So the run falls back at 2%, and keeps an agreement of up to 4% as its last resort. No cure
short of falling back was found, and the check lets a scarce day through that is 0.3% dear.

Corrections are not carried into the next run, which would save an intraday run about one probe.

## Small areas

With 15 to 99 units an area, firm targets were up to 5% dearer than the engines' own rounds, and up to 17% cheaper. On one study the engines
alone found no agreement in 900 s. So after a gap of over 4% of the value traded the run does both, and keeps the cheaper. The twin proves the bound for
both at the same prices, or the two gaps could not be compared: at the engines' own prices one gap was 111%.

## A second reader

| Found | Cause | Now |
|---|---|---|
| A twin that lacked capacity had a feasible run refused at its deadline. | Its prices ran away, and the engine rightly failed every certificate. | A failed certificate, or 100 rounds, ends approximate twins. |
| Twins with costs a thousand times too high gave a schedule 13% too dear, and with no costs 2.1%. | The engines took over on the twins' money scale. | They start cold. That alone left 0.3 to 0.5%. |
| That remainder | The twin's solves counted as the engine's calls, so its weights had stopped adapting. | Seven kinds of wrong twin cost what no twin does, in 362 to 540 s against 360 s. |
| One relaxation beside quick areas gave small studies at 1.5 to 8 times the least cost. | Only a run in which all areas had twins went on to the engines' rounds. | Any run does, and those three studies end at the optimum. `--improve-for 0s` still publishes the dear one, with a true bound. |
| Six of 132 runs failed after a run that had dropped its twin. | A slow area was asked to confirm before its twin had answered. | It says that it has a twin. |
| About one run in ten lost a true bound. | The tolerance was a share of the area's cost, which can be zero. | It includes the validator's MW at the bound's prices. |

Afterwards, 139 feasible random runs of tiny areas with relaxations had no invalid result and no false or missing bound. One was refused, against three without twins,
and six were over 3% too dear, the worst by 14%. With approximate twins three were refused. Two of those take 513 and 760 s without twins.
Very wrong twins that pass the check of regret still cost up to 0.2% at a hundred units an area.

Nothing was found on real processes by killing a worker, either kind of leader or every node during the firm call. Nor by holds, rolls, outages, revisions, stores,
losses, reactances, shortages, twelve odd twin files, LP and PyPSA relaxations, two solvers with false relaxations, or the last release's example engines.

## What is left

- Where ties with a reactance form loops, or beside a slow area without a twin, the ordinary pump confirms, with a redispatch in each round.
- A twin's errors in quantity are corrected only through its prices.
- A file is never taken for a relaxation, even if it is one.
