# W3202: a hurried update runs a unit that is dearer than shedding

**State:** fixed.

**Found by** an independent test that rehearsed one update at a range of deadlines.

**How it showed.** At a second a round and deadlines of 30 to 53 s, an update ran a peaker at 900 in an area that sheds at 500. It cost 458,171.
cf1a10e0 published about 297,200 with each of those deadlines, since both steps took only 20 rounds there.

**Cause.** The step that forbids all shedding is chosen by the time alone, and the run ends with it even if time is left.

**Tried.** [The version is now flagged](w3200-hurried-update-had-a-false-bound.md), and the step is not taken with 50 s. Not tried: keeping its agreement in reserve while
the two steps use the time that is left. Each step starts over, so the areas would have to keep an earlier step's plans.

**Fix.** [The step was undone](h2970-a-hurried-update-is-refused.md). No release had it.

**Test.** `test_a_hurried_update_sheds_where_that_is_cheaper`.
