# W381: with a twin in every area, load was shed needlessly

**State:** open. Its first case is solved in a rehearsal at 1 s a call, but **on a cluster with quicker calls it is still 178% too dear,** after 7 s.
The likely cause, not traced: `improvedLongEnough` ends such a quick run after 24 fruitless attempts, so `timeIsUp` holds and the step below is never taken.

**Found by** an independent test of the stopping rule, on a cluster.

**How it showed.** A study of four units was published 178% too dear, after 9 s of 900. a60cfe41 was 16% too dear.

**Cause.** [Consulting](when-to-stop.md) had replaced the step in which the engines go on without their relaxations. With a twin in every area, sketches only meet other sketches, and the search soon ran out.

**Partial fix.** If it runs out with time left and a doubtful agreement, the engines take the rounds themselves: `consultingWasInVain`.

These are rehearsals of 21 unseen studies with two areas, three hours and one to three large units each, at 1 s a call, judged by enumeration. They were used only to choose between the last two rows.

| | Over 5% too dear | Worst, times the optimum | Time |
|---|---|---|---|
| Consulting alone | 8 | 18.0 | 10 to 70 s |
| Drop the twins at once if the gap is gross | 4 | 9.3 | 29 to 76 s |
| Consult first, then drop them (chosen) | 3 | 13.8 | 18 to 100 s |

Dropping them at once made one study 17% dearer than consulting alone. The chosen order made none dearer. a60cfe41 ran seven of the studies, and was cheaper on none.
Slow engines were not measured: consulting may use up the time that this step needs.

**Tests.** `test_the_engines_go_on_where_consulting_leaves_load_shed`. `test_twins_in_every_area_come_near_the_optimum` is expected to fail.

**On a real cluster the case that found this still shows,** at 178% too dear against a60cfe41's 16%. Its quick run probably ends after 24 fruitless attempts, before the engines go on alone. That was not traced.
