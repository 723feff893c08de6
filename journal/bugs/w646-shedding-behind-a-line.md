# W646: load that a model file shed behind a line counted as none

**State:** fixed.

**Found by** an independent test of the fixes of [W625](w625-a-vote-rests-on-an-own-solvers-shedding.md) and W623.

**How it showed.** An absent area exported 100 MW while it shed 150 at a bus behind a line with angles or losses. Its report and page said that it shed none.

**Cause.** Only series whose unit the rows tell were counted, and that search stops at such a line. One at the tie's bus was found, so the plan claimed to know.

**Fix.** Any other series with such a name and a cost is listed with a unit of 0. No vote rests on a rise in it. While it is above zero the report has null, and the page says "not known".

**What remains.** Such shedding raises no SHED alarm or warning. In a period with both kinds, the page shows only the part that is known.

**Cost.** A costed series that only has such a name can end a vote needlessly: see [H655](h655-a-name-ends-a-vote.md).

**Test.** `test_load_that_a_model_sheds_behind_a_line_is_not_known_and_ends_a_vote` failed first.
