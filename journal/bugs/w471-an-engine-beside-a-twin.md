# W471: an engine beside a twin sheds far more load than it must

**State:** open. With [branch and price](../branch-and-price.md) its study still costs 1,277,484.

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

**Test.** `test_an_engine_beside_a_twin_sheds_little_more_than_it_must` is expected to fail.
