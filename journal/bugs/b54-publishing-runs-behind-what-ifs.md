# B54: publishing runs that waited for a worker fell behind what-ifs

**State:** fixed, since what-ifs have [a lane of their own](../what-ifs-in-a-lane-of-their-own.md). `TestARunThatWaitsForAWorkerUsesItsPausesAheadOfWhatIfs` checks it. What follows is the history before that.

**How it showed.** `TestPromisesHoldUnderFaults` failed at 9fd388cc, in the whole suite on nine crowded cores. After the story `forgetful-majority`, no run that was submitted after 18:46:18 had committed by 18:48:18.
That ended the test before it let the open runs end and read everything back, which is all that *atomic* and *one outcome* report.

**Where the two minutes went.** Every replica had rejoined by 18:46:18. The logs then show no new leader, no restart and no replaced solver. Each area had one worker, which went to the runs in the order of their deadlines:

| Until | The worker was reserved for | Outcome |
|---|---|---|
| 18:46:22 | A run of 18:45:10 | Version 15 |
| 18:47:19 | A run of 18:45:28, of 42 to 44 calls in an area | Version 16 |
| The end | A run of 18:46:13, of 47 calls by then | Still open |

The machine was slow. The median read of a schedule from a gateway, 0.03 s at the test's start, was 1.5 to 3.2 s for 70 s of the 120. The median call of the fixing stage solved for 0.02 s,
but its round took 0.5 to 0.8 s, and several took seconds. So the workers were idle for most of each round.

The first new publishing run that was neither cancelled nor hurried came at 18:46:39, and needed two calls in each area. The areas answered its first after 22 to 38 s. It was overtaken just as it had its second, and began again.
In the same two minutes a what-if was given 77 or 78 jobs in each area, and this run 4 to 8.

**The cause.** The pauses between the rounds of a worker's own run went to what-ifs alone. Another publishing run got the worker only once a pause had lasted a second, and lost its call to the what-if in the next pause.
The documents put such runs ahead of what-ifs. The rule is older than the review.

**The fix.** Waiting publishing runs fill those pauses ahead of what-ifs, and a call of theirs that was paused goes on first. There are three exceptions, in which nothing has changed.

- A what-if has a paused call on that worker, or is behind its share. A first attempt lacked the second condition, and failed `TestWhatIfsGetAShareOfWorkersThatAreNeverIdle`: one area's time slice is of little use unless the others lend their pauses to the same what-if.
- The worker's median call takes a second or more. A time slice would drop such a call, and the what-ifs would lose their solver with it.
- The run's version would make a more urgent run begin again, because that one keeps periods, or because either has a start time.

**The tests.** In `TestARunThatWaitsForAWorkerUsesItsPausesAheadOfWhatIfs`, a run of two rounds took 47 s without the fix, and must take under 10. `TestWhoGetsAnOwnersPause` has the rule's cases, and fails without it too.
`TestARunThatWouldHaveToBeginAgainIsNotOvertakenInItsPauses` fails without the last exception.

**The cost.** In the simulator, a what-if beside 2 to 12 open publishing runs took 1 to 13% longer. With one worker, a later run can now commit before an earlier one, as it always could with two.
The earlier one then negotiates again if its files have been revised meanwhile, or if it holds an area. A long call among short ones can still be dropped for a time slice.

**A second reader** only read the fix, and found no fault in it. Side branches never reach the search among the main ones, and the owner's job still recalls any guest.
But the third exception covers every study with a start time, and so all operation by a timetable. There a what-if still gets the pauses ahead of a waiting publishing run.
`TestARunBehindAnIntradayOrTimedOneGetsPausesAheadOfWhatIfs` shows that, and the same behind an intraday run. It is expected to fail, and does not cover long calls.
`TestWhoGetsAnOwnersPause` still expects today's rule, so a fix will change its cases too.

**A third reader** attacked the fix in the simulator, with long calls among short ones, and with failovers. No promise that it checks was broken, and every run ended. But the fix had bred [B55](b55-long-call-dropped-again-and-again.md),
in which a what-if took five times as long, and had made [B56](b56-owner-left-in-the-background.md) likelier. Since B55, a publishing run's paused call goes on even if what-ifs are behind their share.
What remains can cost a run its deadline, which is [P65](b23-restarts-under-overload.md#what-is-left-of-p65).

## Tests that no longer exist

- `TestARunBehindAnIntradayOrTimedOneGetsPausesAheadOfWhatIfs` and `TestWhoGetsAnOwnersPause` were removed in 67c9328c, with [the what-ifs' own lane](../what-ifs-in-a-lane-of-their-own.md).
