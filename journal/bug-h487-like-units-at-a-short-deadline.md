# H487: a study of like units is refused at a short deadline (open)

**Found by** an independent test of [scouting](scouting.md) and of H222's fix.

**How it showed.** Two areas of 45 units were refused at 20 s, three times of four, once on quiet cores. The fourth committed after 17 s. Before those fixes, they committed in 10 s with a bound of 0.46%.

**Cause.** Not traced. The first agreement's gap is grossly wide, and no attempt to better it ends in time.

**Fix.** None yet.

**Test.** `test_ninety_like_units_commit_at_a_short_deadline` is meant to repeat that study, but has passed each time so far. We have not found how the two differ. Its mark is not strict.
