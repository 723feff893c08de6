# Bugs found by simulation

`internal/testonly/sim` was written after the service and before any fault had been tried on real processes.
Seeds are those of the simulator as it then stood; any change to it deals the schedules afresh.
So each of these bugs is now also a story that fails without its fix.

## In the service

**1. A reader could see a void version as the latest** (seed 7005; fixed in 872ef49). A restored
coordinator adds a void version and its successor in one write, but an area installs one at a time.
Installing the void one deleted the area's prepared plans, so for an instant it believed that it could
answer alone, with a version that has no content. A void version now leaves the area in doubt.

**2. A late order brought a finished run back to life** (seed 2781; fixed in 872ef49). The order arrived
after the gateway had heard the outcome and deleted the run's files. The gateway joined again, with
the operator's *newer* files, and spent a solve on it. No version was harmed, but the check that a run
keeps its files caught it. An area now remembers the last 200 runs that it has left.

**3. A waiting run starved another publishing run** (the story of two overlapping runs; fixed in
1af20dc). A run keeps a worker in reserve between its rounds, so that what-ifs cannot slip in. It kept
it from later publishing runs too, so with one worker an area, a run that was held up stopped them
all until its deadline. The random schedules missed it, because they ask only that runs end. The
reserve now holds against what-ifs alone.

After those fixes, a million schedules at c1313f8 broke nothing. They took 97 minutes of processor
time, and had 1.5 million runs committed, 0.3 million evaluated and 1.2 million refused, most of them
at deadlines that were deliberately tight.

[The review](review.md) then found a fourth bug by restoring twice. After its fixes, at dd5f45c, a million
schedules again broke nothing (1.6 million runs committed, 0.3 million evaluated, 1.1 million refused), and
nor did 100,000 with two restores each.

## Planted

`TestTheSchedulesCatchPlantedBugs` compiles each of these in through an overlay. The seed is the first
that caught it when the test was written.

| Bug | Seed | What the checker saw |
|---|---|---|
| A gateway does not check the epoch | 189 | An answer to epoch 1 after epoch 3 |
| A decision is acknowledged before it is durable | 21 | One run with two outcomes |
| An area in doubt answers alone | 6 | Version 0 after version 1 had been seen |
| An area votes before its plan is durable | 14 | A version with no plan in one area |
| No allowance for skew | 57 | A commit on a proposal stored 174 ms after the deadline |
| A decision does not compare the base version | 193 | Two contents for version 2 |

## What it cannot find

Each group's store is a linearizable map that compares the epoch, so etcd, the fence itself and
rejoining are out of sight, as are TLS, the streams and data races. It also has no notion of "too slow".
