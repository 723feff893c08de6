# What large meshed grids lost by rounding

**The problem.** The proven gaps of public grids of 10,000 to 21,000 buses were 0.14 to 0.83% of the cost, and nobody knew how much of that was the schedule's.
`case20758_epigrids` with N-1 also took minutes to close.

All figures are single rehearsals up to the first agreement, on six shared cores. A *chain* adds up the slowest call of each round, so it leaves out the service and the
coordinator, and it varies by a third with the machine's load. Most trials went on from one saved end of pricing, so their *residuals* are against one bound. A residual before the flows have met is too low.

| Name | Study |
|---|---|
| Dear | `case10000_goc` in 16 areas with as much wind as load, and a tenth of the reserve and dear idling in three areas. It has no `share_equivalent`, unless it says *shared*. |
| Secure | The same grid unedited, with N-1, on 1 March |
| Many ties | `case20758_epigrids` in 24 areas with N-1, seed 300002. *Short* is its first 16 hours. |
| Europe | `case13659_pegase` in 16 areas with N-1, seed 300001 |
| Generated | Six areas of 300 buses with pglib fleets and 15 ties, whose ramps we removed |

## The outcome

| Study | Cost before | After | Proven gap, % | Chain, s | Central heuristic |
|---|---|---|---|---|---|
| Dear | 9,675,872 | 9,644,946 | 0.82, then 0.50 | 66, then 22 | 9,713,119, still 5 MW short of reserve when stopped after 800 s |
| Dear, shared | 9,735,081 | 9,640,278 | 1.42, then 0.45 | 34, then 23 | The same |
| Secure | 25,244,485 | 25,242,491, on a cluster | 0.27, then 0.27 | | 25,248,062, with lines 25 MW over |
| Many ties | 54,479,876 | 54,325,139 | 0.64, then 0.36 | 136, then 46 | No schedule after 28 minutes |
| Europe | Not run | 232,450,475 | 0.07 | 67 | Stopped while pricing, after 12 minutes |
| `case793_goc` | 3,891,737* | 3,885,852 | | 9, then 9 | |
| `case2312_goc` | 7,545,658* | 7,524,342** | | 32, then 45 | |
| `case3022_goc` | 7,973,863* | 7,945,929 | | 55, then 61 | |
| `case9591_goc`, 322 ties | 26,845,569 | 26,844,364 | 0.037, then 0.032 | 14, then 15 | |
| Generated | 66,730,093, by a dive | 66,741,084** | | 26, then 13 | |

\* With the first change below. \*\* With a lean of 0.1 in the later steps, which made no difference in three other studies. `case3022_goc` cost 7,914,050 with it, but varies by 1% with any change of path.

The central solves shared their cores with our trials. All these studies but `case9591_goc` were tuned on. The last chains include [fitted curves](secants.md) in firming.
A second checker accepted a rehearsal of Dear, and Secure's cold run and update on a cluster.

## What each change gained

| Change | Study | Before | After |
|---|---|---|---|
| Reserve is limited by the ramp, and the curves are bent as the relaxation shows, before the first search | Dear, shared | 9,735,081 | 9,655,445 |
| | Secure | 25,244,485 | 25,241,659 |
| | Many ties, residual after 12 rounds of firming | 272,000 | **418,000** |
| Each area decides at the equilibrium, and later steps only mend | Short, residual | 95,000 | 73,000 |
| The same with stiffer rounds | Many ties | 54,479,876 | 54,367,555 |
| | Dear, shared | 9,655,445 | **9,663,730** |
| Twelve kicks in that first step | Dear, shared, residual after it | 62,850 | 42,037 |
| Large meshes descend without the others' response | Dear | 9,675,872 | 9,666,994 |
| The same with 24 kicks | Dear | | 9,645,707 |
| Small grids take the same steps in place of sixteen falling ones | `case793_goc`, `case2312_goc` | 3,891,737 and 7,545,658 | 3,881,536 and 7,520,980 |
| Every round is an exact dispatch | Generated | 66,822,331 | 66,798,524 |
| The same with 48 kicks and no lean after the first step | Many ties | 54,356,722 | 54,329,739 |

- **Reserve.** The dispatch by periods counted a unit's whole headroom. A slow unit at its minimum holds only its ramp. So the descent stopped the small units that really held the reserve,
  and its residual of 18,000 became 113,000 at the first exact dispatch.
- **Flapping.** The descent began by switching on every unit, and four rounds then took the prices far from right. Each area is shown the others' whole response, so 24 of them corrected the same error at once.
  A thousand decisions changed in every step. At the equilibrium there is no common error, and the areas' own errors mostly cancel. Later steps change 15 to 90 decisions.
- **Exact rounds.** After rounds without ramps, the first exact dispatch found large rents, and all areas started units: the residual of Generated went from 248,000 to 426,000 in two steps.
  With exact rounds its changes die out. A round takes about twice as long. One of each area's two sets of tableaux went, as did the fading of old bends and a field of the border.
- **Europe** no longer dives, since the limit on units times periods rose from 24,000 to 60,000. On another day its dive had kept one area busy for 30 s.
- **Start-up categories** are now in the descent's dynamic programme, so they no longer force a dive.

These saved time alone.

| Change | Saved in Many ties |
|---|---|
| No search for pockets to tighten a large mesh's bound. It gave nothing in four areas of four. | 10 s |
| [The pump ends at 0.05 MW](bugs/h1652-a-pump-for-kilowatts.md), as firming does | Three rounds of 4 to 6 s |
| Firming goes on to 0.02 MW, so that the pump is not needed | Two more such rounds. Europe's pump had [drifted apart](bugs/h3060-a-pump-that-drifts-apart.md). |
| Fewer kicks beyond 15,000 units times periods | In Europe, 15 s, for the same schedule |
| Firming lets an area search after 16 stalled rounds, and not 8 | 11 s, beside other changes |
| No side attempts with over 80 ties | Not timed. Dear had made 96 calls at once, each on a cold worker. |

## What failed

| Trial | Outcome |
|---|---|
| Less caution in the later steps: 1.5 in place of 4 | Short: 92,000 against 74,000 |
| Twenty times the share of an area's own weights in its response | Short: 80,000 |
| No falling gains within the first step | Short: 59,000 against 40,000 after that step |
| No steps to mend | Generated: 66,937,213 against 66,795,030, since firming then searches under stiff weights |
| Twice as many rounds of pricing | Short: the bound rose by 8,400, but the schedule was no cheaper |
| A dive | Short: 65,000 before firming, in five times as long, and one area then fell short |
| Descents beside ties with ramps, which the clearing keeps anyway | Generated with its ramps: 66,816,721 against the dive's 66,778,175, before the rounds were exact. They still dive. |
| A tolerance for the first-order method in proportion to its penalty | It saved a quarter of the first three calls in Europe's largest area, or 3.5 s. It would move every congested run's path, so it was left out. |
| Curves [fitted to secants](secants.md) in a descent's rounds | The trial crashed, and was not repeated. It is the next thing to try. |

**A wrong guess:** that pricing stops too early, and hides dear lines. After 60 rounds in place of 30, the relaxation of Short cost 0.01% less.

## What stands in the way

- **Most of the gap is not shown to be the schedule's.** In Secure, two areas have 35,000 of 66,000 under every variant. In Short, the dive and the descent end within a tenth of each other. Pricing's own residuals are another 0.04 to 0.24% of the cost.
- **Prices rise slowly after the units are fixed.** In Many ties, a few multipliers go from 20 to over 200 in 70 rounds, and the residual from 133,000 to 201,000 meanwhile. The first step cannot see those lines in the others' response.
- **A further attempt gains next to nothing among so many areas:** 0.016% in one of three trials, and nothing in the others. It takes 9 to 15 s in Short and Dear.
- **No area was spread over more cores.** The longest calls are now the quote (7 to 8 s, and 7 s more for the next two rounds of Europe), and the first step (5 to 8 s). Europe's 31 later rounds of the descent take 17 s, most of it in three areas' exact dispatches.
  The quote adds 40 lines a period in each of six passes. The first step is mostly single trials of 2 ms, each of which depends on the last.
- **One untuned study found no agreement,** before or after: [H3061](bugs/h3061-an-area-that-stays-short.md).
