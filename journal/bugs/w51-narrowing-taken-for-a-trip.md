# W51: A roll that kept no period broke a tie's ramp limit

**State:** fixed.

**How it showed.** An independent tester of the core found it, without any fault. A tie with a ramp limit of 50 MW carried 500 MW, and its limit was revised to 100 MW from 04:00.
A run from period 4 was refused, as documented. A run with `--start` at 04:00 planned the same hours, and committed a step of 400 MW without a warning.

**Cause.** A tie has tripped if today's limits exclude even its flow in the period before. From period 0, the ends and the method have no limits for that period, and went by those of period 0.
So every narrowing that the ramp could not follow counted as a trip.

**Fix.** The two rules differ only where no schedule exists, so the coordinator refuses that run as `no_agreement` before it negotiates, and names the tie (`coordinator/firststep.go`).
A run's own copy of the grid keeps the limits before its horizon, so the check is made against whichever version the run comes to continue, also after a failover.
Outages lift the ramp as before. Nothing new crosses the border, and the ends and the method are unchanged, so the fix also holds with earlier gateways and workers.

A file without a `start` is laid anew on each horizon. For a run that rolls, the period before has the limits of its place in the horizon that is left.
For later runs such a file says nothing of that period, so its first limits hold there, as do those of a file that starts with the horizon.

**Tests.** `TestARollThatKeepsNoPeriodDoesNotBreakATiesRamp` and `TestAnOvertakenRollIsJudgedByTheRampInForce` fail without the check. `TestARollTakesANarrowingForATripOnlyIfItExcludesThePeriodBefore` has the cases that must and must not be refused.
`TestARollIsNotRefusedForARampThatWasRaisedBeforeItWasOvertaken` fails if a run is judged by a grid that it has yet to read again.

**Cost.**

- `Grid.ties_before` is stored with an open run, but not with a version. An earlier release ignores it, and the runs that such a release has accepted are not checked until they are overtaken.
- Such runs used to commit. They are now refused until a dispatcher raises `ramp_mw` or records an outage. That includes the timetable's runs, if the latest version ends just where the limits narrow.
- If an earlier release has committed such a step, runs from period 0 on that horizon are refused in the same way, and what-ifs begin there by default. Runs that keep a period are not affected.
- `tieline check` shares the ends' rule, and so does not find such a step in an earlier release's result.

**A second reader** saw the original case refused, and found two faults in the fix as it was first made, each twice on real processes with a day of 48 s.
First, it can stall a timetable without any revision. On a horizon of one day, a tie with a lower limit in the day's first period is planned too high in its last. The midnight slot used to commit one step beyond the ramp.
With the fix it was refused, and so was every slot until the next day's last period, although that step was long past. A horizon of two days sees the narrowing in time, and was not affected.
Second, a roll by hand from a horizon that is aligned with the day took the wrong entry of a file without a `start` for the period before, and still committed a step of 400 MW against a ramp of 50. Six random chains passed.

**Both faults are mended.** A slot that closes once its horizon has begun is no longer refused, since no later run could avoid the step either. It takes the tie for tripped, as before the fix, and warns of that.
A later run on that horizon may make the same step again, which also removes the third cost above. The period before a roll from an aligned horizon has its place in the day.
`TestAStepThatCanNoLongerBeAvoidedDoesNotStopTheRuns` and `TestThePeriodBeforeARollFromAnAlignedHorizonHasItsPlaceInTheDay` failed first, and both of the reader's scripts now pass.
So a timetable can still commit such a step, with a warning. No fix is possible there: the flow before it is in the past, and the limit after it is in force.

**A third reader** saw the timetable go on at midnight, on real processes. What-ifs from period 0 that were open during `--back-to` kept the horizon and the starting flow that they were submitted with.
But the leave to make a step again was too wide, as first made: any step of the latest version counted, and no warning was given. After a trip for an outage that was then cancelled, a run by hand committed a step of 400 MW against a ramp of 50, twice in two tries.
Without the outage it was refused. A step upwards under an earlier ramp limit excused one downwards in the same way.

**That is mended.** A committed step may be made again only if it led into today's limits, and the run warns of it. The two cases in `TestAStepThatCanNoLongerBeAvoidedDoesNotStopTheRuns` failed first.
Of the reader's two cases, the opposite step is now refused. The one after a cancelled outage commits with the warning, since its horizon has rolled and no run could avoid the step.

**A fourth reader** ran both cases once on real processes, at 442e211a, and they ended as just described. By the code, the warning names only the first tie if several make such a step. Reading found nothing else, and the test passed 30 times in 30.

## Tests that no longer exist

- `TestThePeriodBeforeARollFromAnAlignedHorizonHasItsPlaceInTheDay` has given way to `TestThePeriodBeforeARollHasItsPlaceInTheDay`.
