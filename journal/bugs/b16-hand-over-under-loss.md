# B16: a coordinator's leader took 6 to 9 s to hand over under loss

**State:** open, and [reproduced in the simulator](#in-the-simulator). The first times are of b0c2792, before the hand-over was made quicker in f35c34d.

They were also taken by the fault harness, which asks the replicas in turn and waits for the lossy one too. We ran its story `lossy-leader` 15 times at 81400aa, with two areas
and every node on two cores of a busy machine. Every promise was kept.

| Leader of | Trials | From the fault to the successor's `term began` | By the harness's clock |
|---|---|---|---|
| The coordinator | 8 | 2.7 to 4.8 s | 3.2 to 6.8 s |
| A gateway | 7 | 2.4 to 3.4 s | 2.6 to 6.7 s |

So nothing was changed, and there is no cost. Loss is found by sampling, and so the time has no strict bound.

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

None was kept. The last helps, but doubles the probes of every idle leader, which are [most of what it does](../processor-time.md#probing-less), and still misses the aim.
No rate can meet it always: sixteen probes in a row pass such a link once in a hundred times, and until one is lost the link looks sound.

## A second attempt

We ran the hardest fault, a gateway's leader that loses packets to its one worker, 3,000 times for each variant. The needless changes of leader are summed over nine cases of equal loss, each of 20 minutes.

| Pause between a leader's probes | Patience | Round trips that are left out | Trials over 5 s | Worst | Needless changes |
|---|---|---|---|---|---|
| 200 ms, as it is | 1 s | A tenth, and at least two | 94 | 9.3 s | 1 |
| 100 ms | 1 s | The same | 16 | 7.6 s | Not counted |
| 50 ms | 1 s | The same | 11 | 7.1 s | Not counted |
| 200 ms | 0.5 s | The same | 34 | 8.8 s | 14 |
| 200 ms | 1 s | Two | 76 | 7.5 s | 57 |
| 200 ms | 0.5 s | Two | 24 | 6.6 s | 93 |
| 100 ms | 0.5 s | Two | 0 | 4.2 s | 110 |

None was kept. As it is, one trial in a hundred sends no probe that is lost for 3.1 s, and one in a hundred needs 4.2 s from that probe on. Only more probes shorten the first part, and only a hastier judgement
the second. The one variant that met the aim needs both, and changed a leader needlessly every 100 s.

## Twenty trials were too few

`TestALeaderWithPoorLinksIsReplacedOrRoutedRoundWithinFiveSeconds` failed after changes that did not touch placement: three of its twenty trials took over 5 s. With 400 trials, nine in ten took
4.09 s before those changes and 3.90 s after. Any change to the simulator deals the losses anew, and at three slow trials in a hundred, one deal in fifty fails. The test now has 100 trials under loss,
with the same limit and the old seeds among them. It catches a true rate of 15% nine times in ten, where twenty trials caught it six times.
