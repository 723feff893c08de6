# Partial partitions

## The problem

Raft keeps a leader for as long as it reaches a majority of its own group. It does not ask whether the
leader reaches those whom it serves. At eb95a54, on eleven machines, five one-sided cuts out of five stalled every run
for as long as they lasted, and `tieline status` said that all was well. A leader with 25% loss or 200 ms of
delay was kept too, and runs took 11 to 29 s instead of 3.6. Every test until then had cut a replica off from everybody, or had
healed the cut within 4 s, and none required a run to commit meanwhile.

Health was untrue for a related reason. An area counted as attending while its stream was open, and a stream
stays open for up to 20 s after its link is cut. Nothing told the coordinator that an area had no worker.

## The options

| | For | Against |
|---|---|---|
| A leader steps down when it hears nothing | It needs no probes. | It cannot know whether another replica would do better. When the coordinator is down, every gateway would pass its leadership round for ever. It does not see loss or delay. |
| Hand over in every group | It mends a slow link to the leader's own group, which nothing else can. | When each replica of the coordinator is cut off from a different area, no choice of leaders works. Thirteen groups would also each choose by the others' latest choice. |
| Relay in every group | It works whenever any path exists. | A slow leader still slows every write. A worker's call would have two routes, and the pool takes a second call to mean that the first has failed. |
| **Hand over, and relay at the coordinator** | A gateway's replica is well placed if it reaches *any* replica of the coordinator, so the groups choose independently. | Two mechanisms, and probes from the followers. |

Only the last was built. The others were rejected by the arguments in the table, and not by measurement.

It is enough for the promise. Suppose that a majority of each group, and a worker, can all reach each other. Any leader's
own majority shares a replica with that one. At the coordinator this replica can relay for every area. At a gateway it is a
successor that reaches the coordinator and the worker.

The probes are ordinary calls, and not the kernel's count of retransmissions. That count would be cheaper and blind to a busy
processor, but it sees only as far as the nearest proxy, and says nothing of a paused process.

## Telling loss from chance

A cut or a delay shows in every probe. Loss shows only in some, so a leader can look bad, and a follower good, by chance.
The leader is therefore judged by a usual round trip and the follower by its worst. The simulator, with TCP's
doubling timeout as its model of loss, gave these figures for 100 seeds of each of six faults with 25% loss.

| Rule | Median to mend | Nine in ten | Needless changes when only the coordinator's leader is lossy | Changes in 5 min of equal loss |
|---|---|---|---|---|
| Usual is the 85th percentile, and worst the second longest. Followers probe faster when their leader is in trouble. | 3.0 to 4.1 s | 3.8 to 7.3 s | 20 | 4 |
| The 90th percentile, and 20 ms instead of 50 between fast probes | 2.7 to 3.6 s | 3.2 to 6.9 s | 19 | 2 |
| The leader always probes every 200 ms, and followers every 500 | 2.1 to 2.9 s | 2.8 to 4.0 s | 17 | 2 |
| Worst is the longest | 2.1 to 2.8 s | 2.7 to 3.9 s | 5 | 1 |
| **Worst includes the probe under way** | 2.1 to 2.8 s | 2.6 to 3.9 s | 0 | 0 |

The last column sums twelve cases: 2%, 10% and 25% loss on all links, the border, a worker or a follower. The worst of the 600 trials took 6.3 s.

I guessed that the needless changes came from followers with too few probes, and made them probe faster. That did not cure
it. A trace showed that the chosen follower was in the middle of one long retransmission, so that all its *finished* probes were fast.

A leader can also be slow because it leads, and its successor would then be as slow. A replica that recovers as soon as it has
handed over therefore keeps that slowness as a handicap for two minutes. This is a precaution with a unit test: no trial showed such a rotation.

## On eleven machines

Twelve full-size areas ran back to back, with one worker each: three machines for the coordinator, three for the gateways, four for the
workers and one for the client. A fault hit one machine for 14 s, and so up to twelve leaders at once. The machines are virtual, and their traffic goes
through tunnels. An undisturbed run took 2.6 to 4.4 s, and every run committed.

| Fault | Trials | New leader or relay after | Slowest run |
|---|---|---|---|
| Gateway leaders cut off from the coordinator, both ways or one | 5 | 2.1 to 2.4 s | 5.6 s |
| Gateway leaders cut off from their workers, both ways or one | 4 | 2.0 to 2.4 s | 6.7 s |
| The coordinator's leader cut off from gateways, both ways or one | 2 | 1.3 to 1.6 s | 4.9 s |
| Each replica of the coordinator reaches only one of the gateways' machines | 1 | 1.7 to 1.9 s | 4.6 s |
| 25% loss from gateway leaders | 3 | 2.3 to 3.7 s | 6.9 s |
| 200 ms of delay from gateway leaders | 3 | 2.3 to 2.7 s | 6.0 s |
| 25% loss, or 200 ms of delay, from the coordinator's leader | 2 | 2.6 and 2.4 s | 5.8 s |

No leader changed when all gateways were cut off for 20 s, when all workers had 25% loss for 30 s, when all of the coordinator
had 200 ms of delay for 25 s, or in 40 s beside 40 what-ifs. With 25% loss on all three of the gateways' machines nobody handed over either,
but raft held 35 elections in the twelve groups within 47 s, and the run took until the loss ended. That is still so.

On one machine whose 32 cores had a load of 60 to 370, `make faults-partitions` kept every promise through 55 faults and 241 versions. There a slow
leader was replaced after 2.7 to 4.0 s and a lossy one after 4.6 to 7.2 s. On a busy machine the successor's worst round trips are long
too, and the leader waits in proportion. It has since waited by the longest of the three distances, and not by their sum. With that change, and a load of about 150,
another seed gave 2.4 and 3.2 s for a slow leader, and 6.1 and 7.4 s for a lossy one.

The simulator kept every promise in 10,000 schedules with random cuts that are never mended. With the comparison in `placement` switched
off, it fails within the first 31 seeds, and in the harness no run commits during `gateway-leader-from-workers`.

## What it costs

The probes have [since been made rarer](processor-time.md#probing-less), and [the hand-over quicker](processor-time.md#why-a-hand-over-under-loss-was-slow).

On the same eleven machines, idle, a gateway's replica took 5.1% of a core with probes and 3.3% without. One of the coordinator took 11.9% and 5.4%.

Two things more cross the border: one bit that says that an area has no worker, and the probes themselves, from which the coordinator
knows which of an area's replicas are running. It shows that to the area's own operator. I first took the list of replicas from the area's card.
The test in a browser showed that a card leaves them out on purpose, so the coordinator now learns their names as they call.
