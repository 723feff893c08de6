# B16: a coordinator's leader took 6 to 9 s to hand over under loss

**State:** open, and [reproduced in the simulator](#in-the-simulator). The first times are of b0c2792, before the hand-over was made quicker in f35c34d.

They were also taken by the fault harness, which asks the replicas in turn and waits for the lossy one too. We ran its story `lossy-leader` 15 times at 81400aa, with two areas
and every node on two cores of a busy machine. Every promise was kept.

| Leader of | Trials | From the fault to the successor's `term began` | By the harness's clock |
|---|---|---|---|
| The coordinator | 8 | 2.7 to 4.8 s | 3.2 to 6.8 s |
| A gateway | 7 | 2.4 to 3.4 s | 2.6 to 6.7 s |

So nothing was changed. Loss is found by sampling, and so the time has no strict bound.

**A second reader** noted that the first times came from separate machines and these from one, and that the harness's clock, which took both, still shows up to 6.8 s. So the hand-over is quicker, but
5 s is not shown. The guarantees gave 9 s only for an overloaded machine, and now give the earlier trials too.

## In the simulator

With 1,000 seeds for each of six faults with 25% loss, the medians were 2.1 to 2.9 s. But 84 of the 6,000 trials took over 5 s, and the worst took 8.6 s.
`TestALossyLeaderIsAlwaysReplacedWithinFiveSeconds` shows one of them, and is expected to fail.

| Tried | Trials over 5 s | Worst |
|---|---|---|
| As it is | 84 | 8.6 s |
| Round trips are remembered for 5 s instead of 3 | 135 | 9.1 s |
| Probes stay hurried for 1 s after a loss, instead of 0.4 s | 72 | 8.2 s |
| A leader probes every 100 ms instead of 200 | 12 | 7.3 s |

None was kept. The last helps, but doubles the probes of every idle leader, which are [most of what it does](processor-time.md#probing-less), and still misses the aim.
No rate can meet it always: sixteen probes in a row pass such a link once in a hundred times, and until one is lost the link looks sound.
