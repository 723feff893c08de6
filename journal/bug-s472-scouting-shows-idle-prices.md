# S472: scouting showed the exact price of an idle unit

**State:** fixed for quick areas. A slow area, an engine, or any area late in a run still states exact end prices with each plan, since it may not be called again.

**Found by** `test_no_marker_crosses_the_border`, as soon as [scouting](scouting.md) had been added.

**Cause.** Scouting tries flows at the edge of an area's reach, where a unit that no good schedule uses is at the margin. Its price crossed as a multiplier and as an end price.

**Fix.** In an answer to a task with `afresh`, a multiplier has two digits of its distance from the offered one. End prices are left out unless the task asks for them, and the appraisal fetches those of the plan that wins.
Scouting's steps need to know which area is cheaper, so the multipliers cannot be left out. The worker does this, as it rounds the residuals, and the gateway does not check it.

**Tests.** That one, unchanged, and `test_a_plan_that_is_made_afresh_shows_two_digits_of_its_marginal_cost`.

**Cost.** The coordinator still learns such a price to two digits. Scouting's figures on 1,000 seeds were measured before this change.
