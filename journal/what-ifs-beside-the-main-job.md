# What-ifs beside the main job

## On a lossy line

[On 1,000 nodes](thousand-nodes.md), a publishing run's rounds took over 3 s beside 40 what-ifs, and 0.7 s at other times. The same shows with four areas of five ties, 192 periods and
a solver of 5 ms, in two network namespaces. Between them a small program carried packets of 1,500 bytes, with 40 ms and 1% loss each way, and TCP used CUBIC.

`ss` showed windows of 6 to 16 packets, which is about 150 kB a second. A round takes 13 kB each way, so a dozen what-if rounds a second fill the line.
A publishing run's order went first in the outbox, but could not pass what TCP had taken, and its answer had no priority at all.

| Option | |
|---|---|
| Bound what TCP may take, with `TCP_NOTSENT_LOWAT` | An order would still wait for one message and one window, in each direction. Not built. |
| A connection for publishing runs | Agendas would overtake their orders, and each overtaken order is sent again. It changes the path that matters most. Not built. |
| **A connection for what-ifs** | It opens with the first what-if, and the main stream carries everything while it is down. Agendas overtake it, so it repeats an order only after 5 s. |

| Four publishing runs of up to 17 rounds: the median, s | One connection | Two |
|---|---|---|
| Alone | 5.3 | 5.0 |
| Beside 40 what-ifs | **20.3** | **5.2** |

Neither run had a hand-over or a relay. So the probes' own connection, which came after the run on 1,000 nodes, holds with a full line.

## On the same processors

Only a what-if's solver has a low priority. With quick solvers most of its cost is the service's, which a publishing run shares.
So while a publishing run's rounds are under 2 s apart, a what-if's are 2 s apart, unless it has under two minutes left. Beside a run that waits for a slow area they go at full speed.

| Option | |
|---|---|
| One round for all what-ifs together every half second | Forty would wait 20 s for each, and a search can publish for minutes. Not built. |
| Hold back their answers | A run with unread answers is neither checkpointed nor refused. Not built. |
| **Hold back their new orders** | The method takes that for a wait for a seat. |

| Twelve areas, three cores, seven publishing runs half a second apart | Without | With |
|---|---|---|
| Alone, median, s | 1.55 | 1.57 |
| Beside a burst of 200 uneven what-ifs | 2.60 | 1.89 |
| Times as long | 1.67 | **1.21** |
| The what-ifs' rounds a second | 6.4 | 5.4 |

These are single runs. An earlier one, with pauses of a second, gave 1.26. So the aim of 1.2 is just missed. What is left was not traced: the calls that are under way when a run begins, and the rounds that the rule allows, are in it.
The price is that a what-if of 27 rounds takes almost a minute beside runs that publish without pause, even on idle machines.

## Their rounds stay replicated

A trial build kept a what-if's results in the gateway leader's memory, and stored only those with plans. That is the most that any such design could save.

| A what-if of 12 areas, 48 periods and 305 calls, on three busy cores: core-seconds, mean of two | Replicated | In memory |
|---|---|---|
| Solvers | 11.5 | 9.9 |
| Gateways | 5.6 | 3.3 |
| Workers and coordinator | 2.8 | 2.1 |

The solvers did the same work, so their row shows how the machine's load had changed. Allowing for that, the gateways save about 1.5 core-seconds of 17.
For that a what-if would [start over](bugs/kb4-what-ifs-that-start-over.md) whenever any of sixty gateways changed its leader, and the operator's count of answered calls would not be exact. It was dropped.
**The aim of 5 core-seconds in all is out of the service's reach,** since the solvers alone took twice that.

## The question for many machines

With 1,000 nodes at 80 ms and 1% loss, beside 40 what-ifs, with three slow areas, one absent and leaders killed: does a cold run take 180 s and an update 75 s, without needless hand-overs, in 1.5 GB of the coordinator's own memory?
One machine cannot hold the 840 workers, and four areas do not show the slowest of sixty lossy lines. With four, `bench at-scale` gave three valid versions and no hand-over, through all those faults.
