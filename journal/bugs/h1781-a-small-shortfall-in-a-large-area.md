# H1781: a run that had no schedule was refused only at its deadline

**Found by** [a day of sixty areas](../a-whole-day.md), on seed 190003. **State:** fixed.

**How it showed.** An area's forecast fell by 0.15% while its neighbour was absent. One of its lines could then take 1.5 MW less than the frozen import, whatever its units did.
The run went on for 900 s and 1,177 rounds. It then said that the deadline had passed "with a mismatch of 0.00 MW".

**Cause.** The run tried a certificate after 11 s, and in each attempt after that. But a large area's part is a rough bound. With no direction, this area gave −94 where the exact bound is +2,367.
With a direction, the room that other areas have on their ties swamps so small a shortfall.

**Wrong guess.** That whole units were the obstacle, since the rough relaxation met the frozen flows. The exact one did not.

**Fix.** A large area first bounds, strictly and once in a run, what it is short whatever its exports. If that passes 0.1 MW it has no plan, and its part outweighs any other.

| Option | Result |
|---|---|
| Bound it only if the rough solution is short | That solution showed no shortfall in any of five directions. |
| Bound it on the direction's periods alone, warm | 0.02 to 0.4 s, but it missed the shortfall in one direction of five. |
| On all periods, cold, as chosen | 0.7 to 1 s in an area of that day, and only in a run that tries a certificate. |

**Test.** `test_an_area_that_is_short_at_any_flows_is_a_whole_proof` failed first. The area was also cut out into a study of four, and run on one busy core with a deadline of 100 s.
Before, that ended at the deadline, although it had tried a certificate. Now its first certificate refuses it, and names the area, the ties and the periods.
That took 82 s, since a run whose prices show no shortfall tries one only when confirming stalls.
