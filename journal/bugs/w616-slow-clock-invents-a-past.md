# W616: one slow clock made a cut-off area plan periods that had passed

**Found by** an independent test of the core under faults.

**How it showed.** One replica of a gateway was 40 minutes slow. The area was cut off, and lost its leader. After an outage was recorded,
the new plan charged a battery in a period that had passed, and the vote was kept. The next version drew 50 MWh from the empty battery.

**Cause.** A leader that has heard no agenda goes by its group's clocks, and of two it took the earlier. That was left of
[W318](w318-fast-clock-hides-an-outage.md). By the same rule, a vote beside a slow clock stored an offset that made later leaders run fast.

| Option | Verdict |
|---|---|
| The later of two | It brings W318 back with a fast clock. |
| No plan whenever two disagree | It gives up a time that every replica knew a moment ago. |
| **Remember the time, and make no plan only without that memory** | Chosen. |

**Fix.** `clock.Keeper` is the only source of the time of day in a gateway's protocol. Every replica compares the clocks for as long as it
runs, and carries the result on by measuring intervals. Of two clocks that disagree it believes the one that is nearer to that.

A replica that has seen only disagreement since it started gives both times. If a period begins between them, a leader that has heard no
agenda makes no plan, and revokes the vote after 10 s. A vote stores the least offset that the clocks allow. A guessed date is now also
counted from the start of the term, so it is corrected rightly even if the time of day has been corrected meanwhile.

**Tests.** `TestAKeeperTellsTheTimeWhateverAMinorityReads`, `TestAGatewayThatCannotTellWhatHasBegunMakesNoPlanUntilItCan`,
`TestAVoteBesideAWrongClockDoesNotMisleadALaterLeader` and `TestAGuessedDateIsCorrectedThoughTheClockWasSetMeanwhile`, each with a slow clock and a
fast one. The test's own script passes with both too. The case without a memory was shown only in the simulator: on a real cluster, two
replicas that had both restarted waited for the third.

**Cost.** Each replica asks the others for the time every 5 s, and four times a second until they have first agreed. Not measured.

**What remains.** A gateway of one replica has only its own clock. If that is set wrongly after a vote, and the replica restarts while the
area is cut off, nothing can tell.
