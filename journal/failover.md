# Leaders, and 39 replicas on two cores

## The problem

A leader's death should pause a run for well under 3 s. The same settings must not
cause needless elections when 13 groups share two cores with busy solvers.

## Options

| Who leads | Pause |
|---|---|
| The holder of an etcd lease | 4 to 5.5 s when the holder also led raft, since a new raft leader renews every lease (an estimate from earlier trials; not built) |
| **Raft's leader, once it has claimed an epoch** | One election and one write |

Leadership only decides who tries. What keeps a paused leader harmless is that each
of its reads and writes compares the claim inside the transaction.

## Measured

With etcd's usual 100 ms heartbeat and 1 s election timeout, from the signal to the
next write acknowledged through another member (`BenchmarkFailover`, 25 times each,
on a machine with more runnable processes than cores):

| The leader is | Median | Worst |
|---|---|---|
| killed | 1.21 s | 1.77 s |
| paused | 1.37 s | 1.90 s |

A run's pause is this plus the time to resume it. A split vote would add another one to
two seconds. A shorter timeout would save a few tenths, and spend the margin below.

39 replicas without the service on top, pinned to two cores that other work also used:

| | |
|---|---|
| Cold start until all answer | 2.1 and 3.5 s (two runs) |
| Idle, all together | 0.35 cores |
| Each | 34 MB resident, of which 11 MB is its proportional share; 17 MB of disk |
| 60 s beside 24 busy loops on the same cores, each group writing 10 kB several times a second | no election and no failed write in 5,286; median 26 ms, worst 0.46 s |

## Settings that differ from etcd's

- **No listeners of its own.** The client is in-process, and our peer port passes on
  raft's traffic. That port must answer before etcd starts, and it checks the same
  identities as every other, instead of a common name.
- **Log segments of 8 MiB, not 64 MB.** etcd reserves two: 5 GB for 39 replicas.
- **A snapshot every 512 entries, and 256 kept in memory,** not 10,000 and 5,000. Our
  entries can be megabytes.
- **The database syncs once a second, not ten times.** We hoped for much less idle
  work, and got 0.35 cores against 0.40, which is within the noise. It stays for the
  syncs that it saves.

## What went wrong

- A write sent through a follower to a dead leader would wait out its whole time-out.
  It now ends, with its outcome unknown, when the leader changes.
- Stopping a whole group took 7 s, because the last leader tried to hand over to a
  member that was stopping too. The handover now gets 0.3 s.
- Followers never defragmented after a burst of writes. bbolt counts a page as free only
  at a later commit, which an idle store never makes. Upkeep now forces one.
