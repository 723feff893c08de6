# B55: one long call in a worker's pauses stalled its run and the what-ifs

**State:** fixed.

**How it showed.** It came with the fix of [B54](b54-publishing-runs-behind-what-ifs.md). A publishing run that waits for a worker uses its pauses if most calls are short, but a first call is often far longer than the rest.
A worker holds one such call at a time. To drop a long one, it must replace the solver that the what-ifs need too.

**The cause.** A what-if that had waited 0.36 s got the next pause, even if the publishing run had a paused call there. That run began the same call again in the pause after, and so on until it had a worker of its own.

**The fix.** A publishing run's paused call goes on first. A time slice can still displace it, and that call is then left out of the short pauses while the worker has a what-if.
A first attempt still let such a call go on once a long pause had begun it again. After a failover, a what-if then took 139 s beside a call of 20 s.

The simulator's worker neither pauses a call nor pays for dropping one, which is why no story showed this. For these figures it did both, and took 2 s to replace a solver.
Each of three areas had one worker and calls of 50 ms, with a run of 200 rounds, a what-if of 40, and a later run of two.

| The later run's first call | Build | The later run | The what-if | Solvers replaced |
|---|---|---|---|---|
| 3 s | Before B54 | 95 s | 20 s | 0 |
| | With B54 | 96 s | 101 s | 81 |
| | Now | 6 s | 23 s | 0 |
| 20 s | Before B54 | 112 s | 20 s | 0 |
| | With B54 | 114 s | 118 s | 81 |
| | Now | 58 s | 34 s | 3 |

When a gateway's leader and then the coordinator's were killed meanwhile, no time in the rows of the present build grew by more than 5 s.

**The test.** In `TestALongCallAmongShortOnesIsNotDroppedAgainAndAgain`, the call was dropped 59 times in a minute without the fix. It now ends, or is dropped once.

**The cost.** What-ifs wait for such a call, at most until their next time slice. A new leader of the gateway does not know which calls have been displaced.

**A second reader** drove the pool through 1,500 random mixes of two to six runs on one or two workers, with calls of up to 9 s among short ones. Every run ended. The fix cut the dropped calls from 6,160 to 2,424.
A guest's long call can still be dropped for another guest's many times over, mostly where the owner pauses for over a second. On 500 of the mixes one call was begun 39 times, and before B54 one was begun 60 times. Dropping a call took no time in that model.

## Tests that no longer exist

- `TestALongCallAmongShortOnesIsNotDroppedAgainAndAgain` was removed in 67c9328c, with [the what-ifs' own lane](../what-ifs-in-a-lane-of-their-own.md).
