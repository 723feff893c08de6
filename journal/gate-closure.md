# Gate closure

## The problem

A run by hand chose its first open period once, at submission, and was then due by the *end* of that period. With periods of a
minute, a run that was submitted at second 56 turned a flow from 200 to −200 MW ten seconds after its period had begun. Nor could
operators ask for notice before a period.

The check came first. The simulator notes the true time at which each proposal reaches the coordinator's disk, and compares each
version with the one before by absolute time. With periods of 0.5 to 2 s, the old code broke it on the second seed.

## The rule

`Ledger.Publish` reads the clocks once, after the proposal is durable. That reading judges the deadline, and then the gate. All else in
`coordinator/closure.go` only spares a run work that could not be published.

## Options for a run that is too late

These were weighed by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| Keep every period that closes before the deadline, as a slot does | A run of 5 s with a deadline of 15 minutes would leave a trip unanswered for a quarter-hour more. |
| Bring the deadline forward to the closure | It refuses a run that was submitted a second before a period. |
| Let the negotiation end, and only then move on | The method may use its time up to the deadline, which leaves none for the second negotiation. |
| Begin again at each closure | A run that takes longer than a period is late for ever. |
| **Begin again at the closure, and after a second miss allow 1.5 times as long** | It may keep a period more than was needed. Waiting for an area or for another run does not count as being slow. |

The second negotiation starts from the first one's best agreement if there was one, and else from the latest version's prices.
A first run that has no agreement yet loses its work.

## Where the moved period is stored

Rewriting the stored run would need a write that a late checkpoint or proposal could still follow. So each checkpoint and proposal
carries its own first period, and a new leader drops a proposal that does not match. The run's record gets it with the outcome.
Until then, a reader sees the period that was chosen at submission.

## Going back

`--back-to N` was at first judged against version N alone. On three replicas it then turned six periods that had passed from 40 to
−40 MW, without a warning. It is now refused if the latest version has a closed period that may differ from N's, unless `--from-period`
says what to keep. Comparing the flows would refuse less often, but would miss a change to an area's plan. Taking those periods from the
latest version would give a run two pasts.

## A day-ahead run alone

With a horizon of 48 hours, a lone day-ahead run at 23:00 and a gate closure of 90 minutes, every slot committed and yet each day's first
hour was never scheduled. Such a timetable is now rejected when it is set. Slots do not repeat the check, since a missed slot would lose
the whole day. With intraday slots, closures of 90 minutes and 13 hours left nothing unscheduled over two days in the simulator.

## What beginning again costs

In the simulator a negotiation of 54 minutes took 105 with quarter-hours. On three replicas and busy cores, one of about 10 s took 59 s with
periods of 4 s. An attempt without an agreement hands nothing to the next, which is known issue H1008.
