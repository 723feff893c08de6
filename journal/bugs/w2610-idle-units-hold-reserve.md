# W2610: idle units held reserve, and loop flows widened every gap's allowance

**Found by** a trial of a held-out grid of 30,000 buses. **State:** fixed.

**How it showed.** It was published 1.9% dear, without a search or a flag.

**Cause.** There were two. A unit that rests in the first-order method kept the slivers of power and reserve that the iterations had left, even when fixed off. On many large units they were much of the requirement, so the dive ended short, and a large unit was started late. And the value traded counted every flow on a meshed tie, which was more than the whole cost.

**Fix.** A resting unit has no power or reserve in the periods in which it is off. Gaps are shares of the net exports' value, as the manual says, and only the rounds' own tolerances count all flows.

**Test.** `test_a_unit_that_is_fixed_off_keeps_no_power_or_reserve`.

**Cost.** Meshed grids now search, and are flagged, at gaps that used to pass.

These are single rehearsals of `case10000_goc` in 16 areas, with a tenth of the reserve and 50 a MW of idle cost in areas 9, 10 and 12. The first two rows are the finder's, with the default search. The others stop at their first agreement.

| | Cost | Proven gap | Simulated seconds |
|---|---|---|---|
| Before | 9,766,983 | 1.78% | 120 |
| No unit ever rests | 9,654,864 | 0.63% | |
| **Resting units are cleared** | 9,675,872 | 0.83% | 101 |
| That, and a shortfall prefers units of its own size | 9,680,810 | 0.88% | 100 |

Resting is kept, since it is part of what made pricing eight times as quick. The other ranking gained nothing here, and was left out. The grid of 30,000 buses was not run again.
