# KW2: the stopping test passed plans that were far from their targets

**State:** fixed. After three calls, or half of the run's time, such a plan is still followed.

**Found by** a benchmark of [sixty areas, three of them slow](../sixty-areas.md), on seed 42005.

**How it showed.** The schedule was 2% too dear. Pricing ended after one call, with the slow areas' flows 14 to 25% off their targets, and one tie by 4,400 MW.

**Cause.** A slow area was tested only by the product of its two residuals. A congested area can divide its exports in many ways at almost the same prices, but its neighbours' networks cannot follow them all.

**Fix.** `planIsAstray`: in congested periods the division must be within 8% of the area's flows, which is the widest tolerance that quick areas have. Otherwise it plans again.

These are rehearsals up to the first agreement, with slow calls of 40 s. Each cell has the cost in millions, and the seconds.
The smaller studies have twelve areas of 100 buses, of which one is slow. Of seeds 61001 to 61006, the other four were within 8% when their pricing ended.

| | Sixty areas | Seed 61001 | Seed 61003 |
|---|---|---|---|
| Before | 2,018.5, 203 | 384.7, 183 | 377.8, 257 |
| The others keep to the targets, and the slow area confirms last | 1,980.9, 161 | 384.9, 219 | 378.7, 209 |
| It plans again (chosen) | 1,978.4, 160 | 384.7, 183 | 377.5, 191 |

The continent's gap bound fell from 2.1% to 0.06%. It was not run on a cluster again, and no other continent was.

**Test.** `TestACongestedPlanThatIsFarFromItsTargetsIsMadeAgain`, which fails without the rule.

**Cost.** Up to two more slow calls in pricing.
