# Following the runbook

## How

Twelve virtual machines of one core each, with the units under a real systemd. Four parties: the coordination
service and one area with three replicas each, and two areas with one. Requests, grants and cards went between
machines as files, and a search at the end found every private key only where it was made. One stream of
publishing runs and one of what-ifs ran throughout, on a forecast that changed every few seconds.
[docs/performance.md](earlier-figures.md#operations-under-load) has the figures.

Stand-ins: a script typed the commands. The machines reach no package registry, so an unpacked build took the
place of `make install`. They boot without systemd, so it ran as the first process of a container. The "next
releases" were later commits, built with the protocol number raised. Nobody but the runbook's author has read it yet.

Followed: install, found, enrol, start, load, add a tie, add an area, rotate two authorities at once, revoke a
worker, move a coordinator replica and a gateway, upgrade twice, renew, and replace a "stolen" authority.

## What tripped

| What happened | Why | Now |
|---|---|---|
| After the rotation, both streams hung until they were killed, five minutes later. The run in flight had committed. | `tieline run` had read its certificate when it started, and that was retired. The test made a new client for every run. | A client reads its files again when a replica fails it. Renewing and revoking the dispatcher in mid-run then passed, and the test keeps one client open. |
| No fingerprint in `party status` matched what the partner had admitted. | A card carried the trust file's serial, which rises when its owner merely admits somebody. The runbook says to compare them. | A card changes only with what concerns others. Revoking a worker no longer calls for a new one. |
| One run took 27 s instead of about 14. | An area's only worker was restarted on new source, and compiled its solver. | The runbook compiles first. The second upgrade showed no such delay. |
| A revoked worker said `Unwrap failed (TSI_DATA_CORRUPTED)`, and a client with the wrong authority `cannot connect: OK`. The replicas said nothing. | TLS gives the caller no reason, and we kept the wrong end of gRPC's message. | Both say which side refused a certificate, and the replica logs why. |
| A new group warned that it could not keep its credentials up to date. | All three raced to store the same file. | Losing that race is not reported. |
| The coordination service was told "can take a run" while the new area's worker was still compiling. | It sees gateways, not workers. | The new operator gives the word. |

The hang also meant that the replicas were moved with no run in flight. So all of it was done again on fresh
machines, with these fixes, and nothing tripped.

Two more were seen while preparing the machines: the units hide `/root`, where the first Python on the path lived,
and numba will not use a cache in a folder that it cannot write, so the worker's unit has one of its own.

## A leader that is cut off, a wrong clock, and restarts

These sections were followed later, once each, on one machine with two small areas and groups of three. Packets were dropped with nftables in a private network
namespace, and the clock was moved with the daemon of `tests/faults/skewed`.

| Fault | What `tieline status` or `party status` said | The next run |
|---|---|---|
| A gateway's leader cut off from the coordinator | `is cut off from the coordinator`; gone 8 s after the repair | Committed in 1.3 s |
| The coordinator's leader cut off from everything | `unreachable`, `has no replica to spare`; gone 10 s after the repair | Committed |
| The leader's clock an hour ahead | `no majority of the group confirms this replica's clock`; `ready` 3 s after it was set right | Committed, under another leader |
| One replica dead, and a second restarted in good order | `has no replica to spare` | Committed in 2.3 s |
| One dead, and a second killed | `is waiting`, with the dead one's name | Committed once that one was started |
| All three killed and started | | Committed |
