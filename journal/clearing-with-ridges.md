# The coordinator's time in a round

**The problem.** On scarce and solar days of sixty areas, 7 s of pricing's 24 to 26 were the coordinator's. With 521 ties, the areas waited for the service for nearly half of their time.

## Ridges without loops

The first twelve rounds of a solar day, with 150 ties and 192 periods, were recorded and replayed to the method alone, on four cores.

| | Processor seconds | Of those, factoring |
|---|---|---|
| Each ridge is a row of the loop law's factor, beside a row for each net export | 13.9 | 9.7 |
| **The Hessian over the ties is factored as it stands** | 3.8 | 0.6 |

The rows had been borrowed from meshed grids, which have few ridges beside hundreds of loops. Here they were the whole matrix, dense, and it was factored again whenever a tie met a limit.
But two ties meet in the Hessian only if they end in one area. Its elimination is that of a network whose conductances may be negative, so `laplacian.go` serves as it is, with a node for each tie.
Its pivots are now differences, unlike those over the areas, so clearings without ridges keep the old way. The test of the conditions for an optimum passes with weights a million times apart.

What is left is the steps over the ramps: 1.5 s in the periods' solves and 0.7 s in the ties'. Replaying takes 0.4 s.

## A cluster with 521 ties

`perf` watched 45 s of pricing, or about 42 rounds, of `case20758_epigrids` on four cores. The coordinator's three replicas used 41 processor seconds.

| | Share, % | What was done |
|---|---|---|
| Clearing | 40 | It was written for 24 cores, but the daemon never gave itself more than eight. It now does. Each core takes the next period when it is free. |
| The responses for the descent, once | 24 | Nothing but those cores |
| The rest of the method, on one core | 5, or 45 ms a round | The curves, the terms and the residuals are worked out for several areas at once. |
| Checkpoints, in the leader's loop | 3, or 26 ms a round | Over half was compression, which now takes several parts at once. |
| Sending orders | 2.5 | Nothing |

Four cores cannot show what more of them gain, so **none of these changes was timed**. By arithmetic a clearing falls from 45 ms to 15 on 24 idle cores.

Six areas' gateways used 10.5 processor seconds, or 39 ms a second for each area. That is what [a waiting area](the-cost-of-a-second.md) uses, so the large messages hardly show: unpacking orders was 4%, and the database 4%.
The profile is as flat as it was, with 29% in system calls. So the 5.3 GB that such a run sends are not what it waits for, and nothing was changed there.

## Not kept, or not built

| Option | Why |
|---|---|
| `klauspost/compress` for checkpoints | Its fastest level made the largest meshed checkpoint 16.9 MB, which one write cannot take. |
| Factoring by panels with gonum's `Dgemv` | Not built. By its instructions it is twice as fast as `Dot`, which would save a quarter of a clearing, or 4 ms on 24 cores. |
| The responses from sparse columns of the factor | Not built. It would save four fifths by arithmetic, or 0.3 s of a run on 24 cores. |
