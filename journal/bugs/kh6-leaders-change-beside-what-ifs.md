# KH6: gateways keep changing their leaders beside many what-ifs

**State:** open. The likely cause is fixed, but the run on 1,023 nodes has not been repeated.

**Found by** [a run on 1,023 nodes](../thousand-nodes.md).

**How it showed.** Beside 40 what-ifs, at 80 ms and 1% loss, 53 of 60 gateways handed over 610 times in 24 minutes. Rounds went from 0.7 s to over 3 s.

**Cause.** A gateway's probes shared one connection with its orders, and waited behind them. So the leader's direct route looked slow, and it opened a relay, which carries every order once more.
Once that route was full too, it opened the next. With all of them full, any follower looks better placed.

**Fix.** Probes have connections of their own. Delay, loss and a full queue on the link itself still show in them.

**The trial.** Real daemons in one process ran 40 what-ifs, with three replicas in each group and two toy areas. A proxy gave each connection to the coordinator 80 ms and 15 kB/s, in place of the small window that loss leaves.
The kernel at hand could not delay or drop packets. Each build had one trial of 40 s.

| Probes | Needless relays | Rounds of the first what-if | Hand-overs |
|---|---|---|---|
| With the orders | 8 | 5 | 0 |
| Apart | 0 | 32 | 0 |

So the relays and the slow rounds were reproduced, and the hand-overs were not.

**Cost.** A gateway's replica has two connections to each of the coordinator's. Five replicas then use 10 of a party's 16.

**Test.** `TestAGatewaysProbesDoNotShareAConnectionWithItsOrders`, which fails without the fix.
