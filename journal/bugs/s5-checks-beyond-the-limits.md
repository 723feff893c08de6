# S5: the lines were checked at any flows and margins

**State:** fixed.

**How it showed.** Checks at 1,000,000 MW, with a margin that was bisected, gave an internal line's exact limit.

**Cause.** The gateway compared only the brief with what the operator had accepted, and a `CheckTask` names its own
flows.

**Fix.** The gateway declines a check whose flows are beyond the brief's limits and the tolerated overload, or whose
margins are outside 0 to 1 MW, which is all that a true coordinator asks for. The run's entry in `tieline answered` has
the reason. The other kinds of task name only targets: their answers come from a solve that has the ties' limits as
constraints, or from a plan that the validator has checked against them.

**Test.** `TestTheLinesAreCheckedOnlyWithinTheAcceptedLimits` in `internal/testonly/hostile`.

**Cost.** None. Within the accepted limits a coordinator can still find how much room there is, as the guarantees say.

**A second reader** sent every other kind of task, with targets of a million MW and with hostile ramps and starting
flows, to areas that differ only beyond their ties' reach. The built-in engine and the one that takes only bids answered
alike, and within the limits. But a transit to targets a little beyond them did give a line away: it stopped where the
line was full, and a ramp then halved it until the plan was valid. On ties of 200 MW, a line of 300 MW gave 30 + 270/16
MW. A transit now stops where a tie is full, before the lines are tried
(`test_a_transit_says_nothing_of_a_line_that_the_ties_cannot_fill`). This holds once the area's workers have been
upgraded.

**A third reader** read the check and the transit again and reran the review's script, and found nothing but the stale model described under [S14](s14-open-runs-and-blame.md).

**A fourth reader** narrowed a brief from 210 MW to 10 at a real gateway and worker, and sent each kind of task with targets beyond that, from no state and from two of the wider brief. Every check was declined and every solution
kept 10 MW. Two kinds of answer that were no solutions had larger figures: a keep task's own targets, and for a transit the 210 MW that the area had already answered.

**A last audit** sent over 1,100 tasks with targets of 100,000 MW to a real built-in area and to one that takes only bids. The briefs had limits of a million MW in their past periods, and starting flows of 10,000 MW.
No answer had a flow beyond the accepted limits. The requests that find an own solver's price did pass them: see [S22](s22-probes-beyond-the-limits.md).
