# H3201: a hurried update that must shed loses time by forbidding it

**State:** fixed.

**Found by** an independent test that rehearsed one update at a range of deadlines.

**How it showed.** At a second a round, an update that must shed 200 MWh was refused with deadlines of 44 to 53 s.
cf1a10e0 published it with each of them.

**Cause.** `mayFitBothSteps` chooses the step that forbids all shedding by the time alone. That step fails, and no time is left for the other two.

**Tried.** [A lower threshold](w3200-hurried-update-had-a-false-bound.md) publishes it with 50 s. No threshold suits every study, since the steps took from 20 to over 42 rounds.
Running the step beside the one with free levels would need a second negotiation in one run, and was not tried.

**Fix.** [The step was undone](h2970-a-hurried-update-is-refused.md). No release had it.

**Test.** `test_a_hurried_update_that_must_shed_is_published`.
