# W46: false gap bounds in intraday runs

**State:** fixed. There were two causes, and two more were found beside them.

**How it showed.** The review's differential check made 3,204 runs at 953f7789, on seeds 80000 to 80094 of all its kinds. None had an invalid result, a broken ramp, a false proof or a crash.
Eleven were refused, and nine were unfinished at the limit of processor time. But five of the 272 runs of the kind `odd`, whose units have unusual limits and histories, had a false bound. All five were intraday runs.
In one of seed 80032 the bound was 113, and the central schedule was cheaper by 5,981, as at 5489f1a. The check's own model was right.

A bound is proved on the area's model, so it is false if that model lacks a valid schedule or misprices one.

| Seen in | Cause | Fix | Test |
|---|---|---|---|
| Seeds 80005, 80026 and 80032 | An intraday run left out a unit that was off and had a minimum and a maximum of 0. Such a unit may be on at 0 MW, and these were paid to start. | It stays in the model if a start or an idle period earns money. | `test_it_may_start_after_the_kept_periods` |
| Seed 80035 | An end's past flow was 0.0003 MW from the published one. Under a kilowatt the two counted as the same, and the bound was proved on the ramp from the end's own flow. Load was priced at a billion for a MW. | The first step may then go as far as either start allows. | `test_the_bound_counts_less_than_a_kilowatt_between_the_pasts`, where the bound was 0 and the excess 1,800, and two cases of `test_a_ramp_holds_from_the_own_flow_and_from_the_published_one` |
| Studies with times | A unit with a maximum of 0 was taken to have tripped before the horizon, even if it idled at 0 MW. It lost its time on, and **a must-run one was switched off**, which the referee rejects. | As in a study without times, such a unit contradicts nothing and does not trip. | `test_its_obligations_carry_on_in_a_study_with_times` |
| Studies with times | An intraday run forgot the `time_down_t0` of a unit that began the first horizon running. pglib-uc's (7) reads it all the same, so a restart had another price than in the first run. | The file's figure is kept until the horizon rolls. | `test_a_restart_costs_the_same_in_an_intraday_run_as_in_the_first` |

Each test fails without the fixes. The four seeds fail at aebb2a37, and pass with them. [W47](w47-bounds-of-programs.md) was found in the same search.

The differential check has no studies with times. So single areas with odd units were also solved at random prices, half of them with times, and each intraday plan and bound was compared with the check's model and its referee.
At aebb2a37, five of 797 such solves were rejected, and two had a false bound.

**Cost.** An end's first step on a tie may be up to 0.001 MW longer than the ramp from its own past flow, where the validator allows 0.005. In a study with times, a unit that idles at a minimum of 0 no longer trips when its maximum
becomes 0. An outage takes it off.

**After the fixes,** no run of these had an invalid result, a broken ramp, a false bound, a false proof or a crash. [H19](h19-random-studies-that-are-refused.md#after-the-fixes-of-w46) has the refused and unfinished ones.

| Check | Runs |
|---|---|
| Kind `odd`, seeds 82000 to 82149 and 82300 to 82419 | 789 |
| All thirteen kinds, seeds 82200 to 82214 | 505 |
| `make chains`, seeds 300 to 311 | 128 |

Nor did 7,001 solves of single areas, except that five bounds were out by under 0.003 in money. That is the size of the allowance for rounding in the check's own model.

**At c44aef1c,** the check made 3,231 runs on seeds 81000 to 81094 of all its kinds, 278 of them of the kind `odd`. None had an invalid result, a broken ramp, a false bound or a false proof.
[Seventeen were refused and four unfinished](h19-random-studies-that-are-refused.md#the-last-differential-check), and one crashed, which was [H32](h32-engines-without-ties.md). Commit 5489f1a was run on the first 36 seeds only, and had a false bound there.

**A second reader** took one unit through random chains of rolls, intraday runs and outages, with a maximum that went to 0 and back. That found [W48](w48-idle-unit-taken-for-tripped.md), and [W49](w49-output-moved-down.md) was confirmed by hand.
With those fixed, the validator accepted all of 4,127 plans. The referee accepted all 1,416 whose data never changed, joined across their rolls. No run that kept periods or had rolled was refused.
Before those two fixes, 173 runs of the kind `odd`, on seeds from 84000, had no fault.

One difference is left. The validator, like the referee, accepts a unit with a minimum and a maximum of 0 being on at 0 MW after it has tripped, or if it is must-run and was off. That is cheaper only if the unit is paid to start or to idle.
[The rule](../../docs/formats.md#intraday-runs) is that such a unit is off, and the bound is for the schedules that keep it.

The fix had also made reading and checking a study import the solvers' package, for one constant. `test_reading_and_checking_load_no_solver` failed until that was moved.
