# How the service is built

## The problem

A run has 50 to 300 rounds, and the service's share of its time must stay under a tenth. The loss of
a leader may cost about 3 s, and must not repeat a solve that takes 40 s. And a simulator has to
drive the production logic, not a copy of it, which cannot be added afterwards.

Only the chosen options below were built. The others were turned down on the reasons given, and
have figures only where a small edit could stand in for them. All timings are from one 32-core
machine that was busy with other work.

## Making it simulable

| Option | Verdict |
|---|---|
| Goroutines under `testing/synctest` | It has a fake clock, but promises no repeatable order, so a seed would not reproduce a failure. |
| One step function that returns effects, as etcd's raft does | Right for the rounds. But publication is "write, read the clock, write", and as a table of states that argument can no longer be read. |
| State machines that start *effects* | Chosen. |

A leader handles one event at a time and never blocks. What is slow is an effect: ordinary sequential
code against a `Store`, which touches none of the leader's state. In production it is a goroutine.
In simulation it is a coroutine (`iter.Pull`) that gives way at every read, write and glance at the
clock. A schedule of a few runs, with faults and a final audit, costs 4 to 6 ms.

The price is a rule that the compiler cannot check: an effect must copy what it needs before it
starts. The simulator, on one thread, would not notice a breach. `go test -race
./internal/serve/daemon` can, and found none.

## The border

The gateway dials, so an area opens no port to the outside and is only ever the client: none of its
error strings has a way across.

| Option | Verdict |
|---|---|
| Find the leader, and dial again when it goes quiet | A paused replica looks like a slow one. The time-out, and then another if the next address is the paused one, would come on top of the election. |
| Hold a stream to every replica | Chosen. A follower keeps it open and says nothing. A new leader speaks at once, and the epoch sorts out who is obeyed. |

| Option | Verdict |
|---|---|
| Send the whole list of wants in each message | Simplest, but with 40 what-ifs each message would carry 41 tasks to change one. |
| Deltas with acknowledgements | Needs state that survives a failover on both sides. |
| One whole want for each run | Chosen. The reply to the heartbeat lists the orders in hand, and the rest are sent again. There are no retry timers. |

Clients' calls are not forwarded to the leader at all. Submitting and cancelling are conditional
writes, and progress is read from the checkpoint. So progress is up to 250 ms old, and in return a
client never notices who leads.

## What a round costs

`go test ./internal/serve/daemon -bench Round`: 12 areas, 30 ties, 48 periods, 39 real replicas with TLS in
one process, and solves that take no time.

| | ms a round |
|---|---|
| Load average about 25 | 4.9 |
| Load average about 100 | 8.7, 8.8, 15.5 |
| The same, without storing each state before its answer | 5.2, 5.4, 5.7 |

Storing first costs about 3 ms a round on the crowded machine, and we pay it. Without it, a gateway's
leader that dies just after answering takes the area's fixings with it, and the run starts over.
The figures leave out the mathematics and the Python worker, and the toy's states are a few bytes.

## What a failover costs

A job is named by a hash of its task, not by a counter. So a solve under way survives either leader,
and a new coordinator that repeats the rounds since its checkpoint gets stored answers. In the story
of round 87 an area makes 301 solves for 301 tasks; with reuse switched off it makes 309.

Reuse is limited to *earlier epochs*. In its own epoch the negotiation repeats a task only on purpose,
and an answer from the cache would be counted as a solve that never happened.

On real processes (3 areas, 3 replicas, real solver), the longest gap between one worker's solves
around the fault, five runs each:

| Leader | Killed | Paused |
|---|---|---|
| The coordinator's | 1.1 to 1.8 s | 1.1 to 1.8 s |
| Another area's gateway's | 1.1 to 1.6 s | 1.0 to 1.6 s |

All twenty runs committed, and in each that worker made exactly as many solves as the run reported.
Earlier trials put etcd's election alone at 1 to 2 s.

## Wrong guesses

- We first let a run that was waiting for its next order keep a worker from *every* other run. See
  [bugs-found-by-simulation.md](bugs-found-by-simulation.md).
- We first ignored a malformed answer and waited for a better one. None could come, because a gateway
  answers an order only one way, so the run idled to its deadline. It now counts as a solver failure.
- The shells began in the same packages as the state machines, which would have linked etcd into the
  simulator and each of its mutants. They moved to `server`, and the imports now show what is pure.
