# From one machine to many

**Problem.** The target is 1,000 nodes, and a run of that size can be had once at most. So each step
was scripted (`bench/spread.py`, `bench/at_scale.py`) and tried on loopback, on 25 machines and on 50.
Then 1,000 machines could not be started, so the 999 nodes ran on 232.
The figures are in [docs/performance.md](earlier-figures.md#at-scale).

## A rehearsal with the real traffic

With one worker on each of 50 machines, an area has three, and only a few what-ifs move at once: the
coordinator would see a fraction of its load. Forty what-ifs and a deadline run keep 41 workers of an
area busy, however many there are. So the rehearsal put 42 workers an area on its 36 worker machines.
Beyond that, a larger cluster adds only idle workers that ask for a job once a second. That held:
with 960 workers only 513 ever had a job, and the coordinator's load did not rise.

## What we feared, and what happened

| With 80 workers an area | Seen on 50 machines |
|---|---|
| Each would fetch every run's inputs. | 505 fetches for 41 runs × 12 areas, through two failovers: a run stays with its worker. |
| Each fresh machine must compile the solver, for its own processor. | 12 to 22 s, once, before the worker says that it is ready. A cache for a generic processor would save that and might slow every solve, so we built none. |
| A new leader would be swamped by 41 runs. | It took office 1.5 s after the kill. Of 28,653 solver calls, 5 were dropped. |
| The coordinator's memory would follow its checkpoints, [as it had with 60 areas](growth.md). | 325 MB. What-ifs share one slow stream of checkpoints. The price is that their progress, as a client sees it, was up to a minute old. |

## Loss needs real packets

The test network's packets were 60,000 bytes, so a whole order would have been one packet, and 1% loss
nearly harmless. We set the routes between the coordinator and the gateways to 1,500 bytes and to CUBIC.
A round then cost 0.22 s more, of which the round trip is 0.08 s. We take the rest to be loss, since a round
waits for the unluckiest of 24 messages, but did not measure latency without it.

## Orders that fit the window

Five far runs had all met the target of 0.3 s more a round. Ten on another study had a median of 0.26 s,
and one missed, at 0.32 s. Hardly a round cost only one round trip, which loss alone did not explain.
`ss -ti` at the coordinator did: loss kept CUBIC's window at 4 to 10 packets, and an order was about 12 kB,
or nine. So in nearly every round some area's order waited a second round trip for its own tail.

Over half of an order is its ties' limits, which never change, and one row of weights repeated for each tie.

| Option | An order of 11 kB becomes | |
|---|---|---|
| Send the limits once a stream | about 6 kB, by counting | A new field, and state at both ends. Not built. |
| gzip at its fastest | 5.8 kB, in 0.07 ms | The library's own compressor must be replaced. |
| **gzip as the RPC library offers it** (3ab86ca) | 4.4 kB, in 0.13 ms | One option. The two ends negotiate it. |

Those sizes are for a made-up order with real limits and random flows. On the same machines, eight far runs then
took 0.17 to 0.23 s more a round, with a median of 0.20 s. We had turned compression off everywhere because
flows hardly compress. That still holds for answers, which stay as they are.

**It costs more than the table says.** In four pairs of full-size runs on one busy machine (`--replicas 1`), the coordinator's
processor time rose from 14-17 to 25-28 ms a round, and its memory by about 20 MB. That is 0.9 ms an order. The runs took no
longer: 3.4-4.8 s without, and 3.3-4.1 s with. We kept it, since the coordinator has processor time to spare and a far round had none.

## Three runs that hung

Three of the runs that measured distance stopped after their last round, with nothing in any log. We
suspected the new priority queues, and could not make it happen on one machine. The logs of the
*start* had the answer. The script restarted each machine from an empty store at the same moment, with the
same certificates, and some were a second late. A new gateway replica met its group's old leader, and copied
its state, as a replica with a lost disk must. That area then held version 1 while the new coordinator had
none, and rightly would not prepare a plan on version 0.

The fault was the script's, and nothing wrong was published. One of the three had left no logs, so its cause was only
inferred. We later made 18 far runs and 7 near ones, each on a service founded anew with the same certificates. Every
machine had stopped before any started, and every log was kept. None hung. (Two more foundings failed before
any run was submitted, because a slip in our stop script had left old gateways alive.)

An operator who founds a coordinator anew beside old gateways, instead of restoring it, would have seen
the same: runs that wait for an area in the publish stage until their deadline, and no log line that says why.
[It is now said](stalls.md#a-gateway-that-is-ahead-of-its-coordinator).

## A rehearsal that stayed on one machine

For the release we asked for 50 machines, and later for 40. Neither could be started. So at 844d0e5 the same scripts ran on
loopback, with 99 nodes and only three what-ifs (`--fleet pglib --seed 9312`, dunmere at 40 s, both leaders killed at round 10).
The run committed after 350 s, with 72 rounds and 7 solves in the slow area, and both checkers accepted all four results.
One gateway follower was also stopped, by a SIGTERM that we sent to a stale process id by mistake.
Twenty-five machines could be had later, and [the final system ran on those](earlier-figures.md#many-machines).
