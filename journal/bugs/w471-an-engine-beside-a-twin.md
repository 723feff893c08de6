# W471: an engine beside a twin sheds far more load than it must

**State:** fixed in [branch and price](../branch-and-price.md), as the last section says. Its schedule is found, but not proven.

**Found by** an independent test of [scouting](../scouting.md), on a busy cluster.

**How it showed.** A study of four units, with a ramp, losses, a shared limit and minimum times, was 96 to 136% too dear after two minutes. It had been 136% too dear before scouting. `wide_gap` was set.

**Cause.** The twin's relaxation knows nothing of the units' least outputs, so the first agreement sheds far too much, and only scouting can better it. That is a random search, and here a slow one.
A rehearsal at 1 s a call found its first agreement after 21 s and was still finding cheaper ones after 76 s. It ended 10% too dear with spare workers, and 37% without them.
The optimum itself sheds load, which scouting takes for a hole until its premiums have risen. The attempt below suggests that this is not the main obstacle.

**An attempt** began every other scouting attempt with a premium of twice the marginal cost, in the periods where the best agreement has a price spike. Shedding is then no hole.

| Rehearsal | Too dear as it is | With the attempt |
|---|---|---|
| This study, with spare workers | 10% | 6% |
| This study, without them | 37% | 56% |
| 19 unseen scarce studies with two engines and a twin, without them | At most 3.2% | The same in 17, and 0.1 points dearer in two |

Those 19 were the ones among 61 that shed load or were over 0.5% too dear. The attempt gained nothing there, and still failed the test, so it was not kept.

## Why branch and price did not find it

The first guess was that the engine or the twin kept the study out of the proof. They did not: it got there after 12 s, and the built-in solvers did no better. The tree had two faults.

- **Directions came before holes.** A tie with losses can burn 2 MW by flowing both ways, which a mixture does in nearly every period. So each line of descent began with up to five
  splits by direction that raised no bound, and the holes, of tens of MW, were split again in each copy. A candidate is now tried first, and a direction is given only if no miss is wider than what is burnt.
- **A node that paid a premium kept its multipliers near its parent's.** The columns that its new range lacked lie far from those, and one node took 90 rounds. It now asks at the mixture's own.

These are single rehearsals of this study, at 1 s a call. The optimum's gap is about 499,000.

| Trial | Gap, and the proof's rounds by then |
|---|---|
| As it was | 1,199,011 after 670 |
| Both changes | 501,135 after 167 s, which is about 800 |
| Both, and a node that pays a premium judged more roughly | 526,480 after 780, and 498,993 after 1,360. Not kept, since it gained nothing more. |
| That, with nodes ordered by their parents' mixtures | 530,995 after 960 |
| That, with deep nodes first | 1,309,808 after 420, 27 splits down a wrong first choice. With the built-in solvers, four such runs bettered nothing. |
| That rougher test with a first premium three times as high | 607,046 after 1,060 |
| The last, with directions still first | 1,119,303 after 870 |

Neither change was measured alone on this study. With the built-in solvers, neither the first alone nor both had bettered the first agreement after 670 rounds, where those runs were stopped.

**Unseen seeds.** On 18 studies with losses from seed 822006, under a cap of 15 s of processor time, 16 ended both before and after. None was dearer. Their calls went from 6,549 to 6,207,
and their waits from 3,125 to 2,956 s. One more ended only afterwards, and one neither time. No study without losses was compared but for the suite's.

**A side effect.** The stand-in for an engine that proves bounds stopped at a gap of 0.05% of its objective. On the new path, that left a one-period study with a gap of 1.3 where 0.7 is narrow.
It now solves a tiny area exactly. An operator's engine with such a tolerance can leave a right schedule flagged `wide_gap`, as before.

**What is left.** The tree is not closed after 1,800 rounds, since each period's holes multiply those of the others. So the run uses its whole time, and keeps `wide_gap`.

**Test.** `test_an_engine_beside_a_twin_sheds_little_more_than_it_must` allows 220 s for improving, and takes 65 to 100 s instead of 170.
