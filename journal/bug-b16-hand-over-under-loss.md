# B16: a coordinator's leader took 6 to 9 s to hand over under loss

**State:** not reproduced on one machine, and the documents now give the times. It was not repeated on separate machines, and those times are of b0c2792, before the hand-over was made quicker in f35c34d.

They were also taken by the fault harness, which asks the replicas in turn and waits for the lossy one too. We ran its story `lossy-leader` 15 times at 81400aa, with two areas
and every node on two cores of a busy machine. Every promise was kept.

| Leader of | Trials | From the fault to the successor's `term began` | By the harness's clock |
|---|---|---|---|
| The coordinator | 8 | 2.7 to 4.8 s | 3.2 to 6.8 s |
| A gateway | 7 | 2.4 to 3.4 s | 2.6 to 6.7 s |

So nothing was changed, and there is no new test. Loss is found by sampling, and so the time has no strict bound.

**A second reader** noted that the first times came from separate machines and these from one, and that the harness's clock, which took both, still shows up to 6.8 s. So the hand-over is quicker, but
5 s is not shown. The guarantees gave 9 s only for an overloaded machine, and now give the earlier trials too.
