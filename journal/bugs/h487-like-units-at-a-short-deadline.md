# H487: a study of like units was refused at a short deadline

**State:** fixed.

**Found by** an independent test of [scouting](../scouting.md) and of H222's fix.

**How it showed.** Two areas of 45 units were refused at 20 s, three times of four. Before those fixes, they committed in 10 s with a bound of 0.46%.

**Cause.** The first agreement comes after a second, and its gap is gross, since little is traded. So it needs one gain or six attempts that end. A move takes 0.2 s, but three attempts in four were scouting,
each of whose rounds takes a second among like units. With one worker, fewer than six ended. On a quick machine the third happened to gain 100 in time, which is why the first test always passed.

**Fix.** While a run has not converged, scouting gets a tenth of its time. If one of its rounds then takes as long as ten of pricing, it is cut short, and waits until the moves have had their turn.
An attempt that is cut short does not count as having ended.

That was not enough. In seed 35 of `TestSchedulesWithOffersAndTransits`, slow links left a run of one minute time for three whole attempts, and it was refused.
So one attempt that has ended now suffices once 15% of the time is left, as it already did after two minutes. Such a schedule is flagged `wide_gap`.
There a chance delay had also counted as slow scouting, so ten of its rounds must now outlast the first attempt too. The table is from before these two changes.

| On a cluster, with a deadline of 20 s | Before | After |
|---|---|---|
| Two cores, once | Converged after 13.5 s | Converged after 4.6 s |
| One core, twice | Refused once | Committed both times |

**Test.** `test_ninety_like_units_commit_at_a_short_deadline` is now a rehearsal on one worker, with fixed times. It was refused before the fix.

**Cost.** The rounds of the attempt that is cut short. In this study the bound is 6,700, where the lucky runs had 6,600.
