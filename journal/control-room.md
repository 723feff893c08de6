# The control room

A dispatcher must see at a glance what is in force and what has gone wrong, through any failover,
and watching must cost the runs nothing. Figures are from a busy shared machine with 32 cores.

## Logins

| Option | For | Against |
|---|---|---|
| A client certificate in the browser | Nothing new to trust | Importing a key and an authority is no link that `up` can print. |
| A token signed by the user's key | No write, no state | With its certificate it is a link of about a kilobyte, and there is no logging out. |
| **A random secret, its hash in the store** | A short link; every replica knows it; can be ended | A write for each login, so an organisation keeps only 100. |

The record holds the certificate that asked for it, which is verified again every 2 s. So expiry,
revocation and the expulsion of an area needed no code of their own. The secret travels in a header,
not a cookie: replicas are different origins, and a page must call the others when its own dies.

**Wrong at first.** Health was built to need no majority, and a replica trusted a login that it had
seen before. With two of three replicas killed, the page still said "health unknown": the survivor had
never seen the login. The page now greets every replica twice a minute.

## Many pages

Each page makes two calls a second. A cache would be cheapest, but two replicas' caches would let the
version go backwards after a failover. Instead a call waits for the next read that *starts after it
arrived*, and shares it with all who ask the same; reads start at most 20 times a second.

| 500 pages at the leader, 12 areas of 20 to 40 units | Coordinator's cores, three replicas | A page's median wait |
|---|---|---|
| No pages | 0.21 to 0.24 | |
| Every call read at once (`readsPerSecond` lifted, on 9839013) | 2.44 to 2.53 | 2 ms |
| **Shared reads** | 0.43 to 0.46 | 198 ms |

The danger of sharing is to hand one area another's prices. So the shared call is built afresh from
its key, and the test asks for the same version as three viewers at once.

## Prices

The first page showed one price for a tie, the multiplier at which both ends proved their bounds. It
looked plausible until a congested tie read 63.1 between an area at 31.4 and one at 94.8: the midpoint
is nobody's price. A version now keeps the spread too. That tells an area nothing new, since it knows
its own end and is sent the midpoint. The spread was first shown only on ties at their limit, but
commitment moves a flow a little off a limit that set its price, so it is shown wherever it is over 3%
along the flow. Against the flow it is noise: a slow area's end read 49.7 beside its neighbour's 53.5.

## The map

A grid has no coordinates. d3-force places areas by their distance in ties, from several starts, and a
local search then removes crossings and near misses. Nothing is random, so all viewers see one map.

- **A label on every tie failed.** Four parallel ties had to bow apart for their labels, across their
  neighbours and off the map's edge. They now run side by side under one label: 20 labels for 30 ties.
- **At 60 areas no label fits**, not even for one chosen area. A click there opens the area's close-up.
- **A difference drawn in its own direction misled.** A tie that had dropped out got an arrow pointing
  backwards. Arrows now always follow the flow, and the change has a sign.

## Alarms

Showing only the last run's outcome would let an intraday commit hide a day-ahead refusal a second
later, and 40 what-ifs would push it out of any list of recent runs. So refusals have their own index
in the ledger, and one stays on the page until it is acknowledged.

## What looking found

A version that merely kept its base's schedule was shown as committed with a mismatch of 12 MW, which
reads as a broken promise. The figure was the inherited price stage's, and `GetRun` had always
reported it. A finished run now reports its agreement's own.
