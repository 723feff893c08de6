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
