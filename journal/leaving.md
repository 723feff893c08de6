# An area that leaves

**The problem.** A grid that lacked an area of the latest version was refused, so an area that had gone stopped every run for ever.
The rule had a reason. An area that holds no prepared plan answers reads alone, even when it is cut off, because no version can commit without it.
If a dispatcher could simply drop it, its gateway would go on showing an old version as the latest.

| Option | Verdict |
|---|---|
| Drop it, and let it find out | One line. But it gives stale reads for as long as it is cut off, which breaks the third promise. |
| Let it answer alone only under a lease | Every area would lose its reads when it is cut off for long, for the sake of a rare event. |
| The first run without it asks it for a blank vote | It needs no new state. But an area that is switched off just after the grid is loaded stops the runs again. |
| The area first gives up answering alone, and tells the coordinator | Chosen. Once the grid is loaded, nothing depends on the area. |

Only the last was built. An area that is gone cannot agree, so expelling its party counts as agreement: that is a deliberate act with the
authority's key. The area's mark is never removed. Every way of removing it that we thought through had a race with an old inquiry, and
keeping it costs only the reads that a returned area could have answered while cut off.

**Restores** had two traps. A restored coordinator waited for every area of its first run, and would have waited for ever. It now passes over
those that are no longer admitted, once one remaining member has replied. And it took any member without a prepared plan as proof that no
further version had committed, which an area that has left does not prove. Each has a story in `leaving_stories_test.go`.

**An old race** turned up in the seeded schedules (seed 793). A smaller grid could be loaded just as the first run fixed the set of areas from
the larger one, after which no run fitted. Each of those two writes now has a condition on the other.

**The past.** A run that keeps periods in which the area's ties carried power would need that area's plan, or a tie with one end. We refuse such
a run and say what to do, which mirrors joining. Closing the ties a horizon earlier avoids it.

An area that returns, and one that is expelled, are in [the entry on W13](bugs/w13-returned-and-expelled-areas.md).
