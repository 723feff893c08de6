# B651: a model file's real unit was taken for load shedding

**State:** fixed, before any release had it.

**Found by** an independent test of [W625's fix](w625-a-vote-rests-on-an-own-solvers-shedding.md), which had caused it.

**How it showed.** The dearest unit, `gt_Vollenhove` at 95, raised SHED, and made its area revoke a vote.

**Cause.** The rule of names took any word that begins with "shed" or "voll". It had only capped the price of a missed level before.

**Fix.** To count as shed load, a source that costs less than 1,000 a MWh needs the whole word. The prices of missed levels are as they were.

**Cost.** Cheap shedding with a name such as `shednorth` counts as generation.

**Test.** `test_a_real_unit_whose_name_begins_like_shedding_sheds_nothing`.
