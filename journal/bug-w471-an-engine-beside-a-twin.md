# W471: an engine beside a twin sheds far more load than it must

**State:** open.

**Found by** an independent test of [scouting](scouting.md), on a busy cluster.

**How it showed.** A study of four units, with a ramp, losses, a shared limit and minimum times, was 96 to 136% too dear after two minutes. It had been 136% too dear before scouting. `wide_gap` was set.

**Cause.** Not traced, and no fix was tried. The optimum itself sheds load, which scouting takes for a hole until its premiums have risen. A rehearsal at 1 s a call, with spare workers, is 16% too dear.

**Test.** `test_an_engine_beside_a_twin_sheds_little_more_than_it_must` is expected to fail.
