# W381: with a twin in every area, load was shed needlessly

**State:** fixed.

**Found by** an independent test of the stopping rule, on a cluster.

**How it showed.** A study of four units was published 178% too dear, after 9 s of 900. a60cfe41 was 16% too dear.

**Cause.** [Consulting](../when-to-stop.md) had replaced the step in which the engines go on without their relaxations. With a twin in every area, sketches only meet other sketches, and the search soon ran out.

**What failed.** The engines took the rounds themselves once consulting had run out. That solved the study in a rehearsal at 1 s a call, but not on a cluster, and left 3 of 21 other studies over 5% too dear.
We had blamed `improvedLongEnough` for the difference, but that cannot hold before two minutes. The step is deleted, and why it failed there was not traced.

**Fix.** [Scouting](../scouting.md). On a cluster the study is now 0.03% too dear, and two others from the same report are at their optima.

**Tests.** `test_twins_in_every_area_come_near_the_optimum`, which was an expected failure.

**Cost.** Those three runs take 16 to 33 s, where the first took 9.
