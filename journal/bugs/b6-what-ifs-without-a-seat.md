# B6: What-ifs got no time behind four publishing runs

**State:** fixed.

**How it showed.** With one worker in an area and four publishing runs open, a what-if had no solver call at all.

**The cause.** The publishing runs that waited for the worker took all three of its seats. What-ifs earn their share only on a seat.

**The fix.** The last seat of an area goes to the first what-if, if no what-if has one. Every area chooses the same what-if.

**The test.** `TestWhatIfsGetAShareOfWorkersThatAreNeverIdle`, with six open runs on one worker and twelve on two.

**The cost.** One publishing run fewer can use the pauses of the most urgent one, and the documented share of the what-ifs now slows such a queue too.

**A second reader** read the fix, also for a worker with one seat, and found nothing. Its test only gained cases.

**A third reader** opened ten publishing runs and three what-ifs on a real cluster with two workers in each area, and calls of 1 or 2 s. Within 40 s four runs had committed, and the what-if with the earliest deadline
had been answered by every area, once. So it has its seat everywhere, but a small share.
