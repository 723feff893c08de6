# Scheduling

**The problem.** The first pool gave each job to any free worker, publishing runs first. Beside 40
full-size what-ifs a deadline run took 1.28 times as long with a core for each worker, and 3.55 times
on a saturated machine. The 40 what-ifs themselves had not finished after 200 s, when we stopped
them. Unless marked, figures are single runs of `bench/what_ifs` on a quiet 32-core machine, with
twelve FERC areas; that pool is 7d355c2.

## Place runs, not jobs

A run's first call in a worker costs four to six times a later one (0.48 s against 0.08 to 0.11 s, in one area's log), and
a worker can keep only a few runs warm. Forty runs taking turns on two workers are cold nearly every time.

| Option | Verdict |
|---|---|
| Keep all 40 warm | Three what-ifs and a publishing run already take 590 MB, of the 1 GB that a worker has. |
| The coordinator runs only as many as the smallest pool can hold | It would have to be told the pools' sizes, and only tie values may leave an area. |
| **Each gateway seats as many as its workers can hold** | Chosen: the 40 took 48 s. |

Seats have a trap. If two areas choose differently, each run waits for ever in the area that did not
seat it. Our first sketch ranked runs by the round in their last order, which two areas can see
differently. So the coordinator ranks them, by the order of the agenda that it already sent, and the
border has no new field. Seats are not shared in turn, since equal runs that share alike all end last,
which doubles the median wait.

**Fairness.** A run has one job at a time, and is never in the queue when its own job has just ended.
So any rule that never idles gives a 0.1 s run one call for each call of a 10 s run. The worker now waits
up to a second for a run that is 5 s behind. The story for this failed at first (41 s, where a fair share
is about 31): textbook start-time fair queueing forgot those 5 s each time that the slow run started.

## Pre-empt by pausing

| Option | Verdict |
|---|---|
| Keep a worker free | With two workers it halves the what-ifs' share all day, and with one it is impossible. |
| Interrupt the what-if | A solver may ignore it, and a 40 s call loses its work. |
| **A second solver process, paused by SIGSTOP** | Chosen. It is needed anyway, since a process cannot raise its priority again. A worker's peak went from 375 to 590 MB. |

An interrupt ends the process even if the solver obeys it. Going on after an exception at an arbitrary
line, in the middle of an import perhaps, could fail every later call of a publishing run.

The gateway holds each renewal of a lease open. That was meant to save the half second until the next
one, and also tells it at once of a worker that dies.

## Priority is not enough

With `SCHED_IDLE` and the session's niceness at 19, the saturated machine (72 workers) still gave **1.43**.

We guessed that waking threads waited for an idle-class time slice, since each solver's session is a
scheduling group of its own. Wrong: beside eight such processes on four cores of a busy machine, a
thread woke 0.2 ms late on average, and 0.1 to 0.2 ms without them. Shorter slices changed nothing. What is left
is the hardware that processors share, and where Linux puts a thread on a full machine. We did not
separate the two. No priority cures either, so the what-ifs must leave.

| While any worker solves for a publishing run, what-ifs | 72 workers, 32 cores | 24 workers, 8 cores |
|---|---|---|
| go on at idle priority (66ddb94) | 1.43 | |
| keep to a quarter of the processors (628c119) | 1.03 | 1.32, with the clients on those cores too |
| **keep to what those workers leave of half** (c653f09) | 1.09 | 1.01, 1.13 |

The last row has the clients on other cores than the eight, so it is not a clean comparison there. On 32
cores the two rules are within the noise of single trials. We chose by argument: a fixed quarter is too much when the run needs every core, and too little when it waits for one slow
area. The gateways cannot decide this, since they do not know which workers share a machine, nor may
they speak to another area. Empty files can.

The earlier code lost its session's niceness silently when many unprivileged workers started together:
the kernel takes ten such changes a second and says EAGAIN to the rest. We found that by reading, not
by a failure, since the tests run as root.

## Racing

A race costs a cold start, and a solver that is slow everywhere must not cause one at each call. A
worker's own history cannot show that it was always slow, so its call is compared with the other
workers'. If they have none, only a race can tell. A spare that loses is credited with the winner's time,
so one race settles it: `TestASlowSolverIsRacedOnceAndNeverStopped`.

## The coordinator

A lock with priorities would still make a publishing run wait for the step in hand, about 10 ms at
150 ties. A second leader for what-ifs would have to share the agenda and the epoch. Instead a what-if's step is an
effect, like a write, so the simulator drives it too. Its checkpoints are still encoded in an event, once a
second at most while a run publishes.

An exact limit on open runs needs a counter that every submission compares, and 40 at once would then
make hundreds of failed writes. Each replica takes one submission of a kind at a time instead, and three
replicas can overshoot by two.

## Not built

Reusing a finished what-if's model for the next with the same inputs. Reading and building the model take
56 ms of an area's two seconds, and the cold solve 210 ms, so even a hit each time would gain about an eighth. (It [was built later](what-ifs.md), with the first solve.) Answering
equal scenarios from a cache would flatter the benchmark, whose scenarios repeat, and help no operator.

## The trials of earlier commits

Twelve FERC areas without networks, unless it says otherwise. The times are of a cold run and two intraday runs.
[Performance](earlier-figures.md#beside-what-ifs) has the final system's.

| Workers, cores | Commit | Seed | Alone, s | Beside, s | Ratio of the sums |
|---|---|---|---|---|---|
| 24, 32 | 7d355c2, the first pool | 211 | 5.9, 2.0, 2.2 | 6.8, 2.9, 3.2 | 1.28 |
| | 66ddb94 | 211 | 5.7, 2.0, 2.3 | 6.1, 2.1, 2.4 | 1.06 |
| | **1a2c16e** | 212 | 2.9, 1.8, 1.8 | 2.8, 1.7, 1.7 | **0.97** |
| | 23e388f, `--networks some` | 221 | 3.3, 2.2, 2.1 | 3.8, 2.4, 2.2 | 1.12 |
| | the same, `--fleet pglib` | 222 | 3.7, 1.9, 2.4 | 4.3, 2.1, 2.5 | 1.101 |
| | the same, `--fleet synthetic` | 223 | 4.2, 2.5, 2.0 | 4.1, 2.7, 2.4 | 1.05 |
| 72, 32 | 7d355c2 | 211 | 5.1, 2.0, 2.0 | 18.3, 6.7, 7.5 | 3.55 |
| | **1a2c16e** | 211 | 3.4, 1.7, 1.7 | 3.5, 1.8, 2.0 | **1.09** |
| 24, 8 | **1a2c16e** | 211 | 4.8, 2.7, 2.7 | 4.9, 2.7, 2.7 | **1.01** |
| | **1a2c16e** | 212 | 4.1, 2.5, 2.4 | 4.7, 2.9, 2.8 | **1.13** |
| | 23e388f, `--networks some` | 221 | 4.8, 3.3, 3.1 | 4.6, 3.3, 2.9 | 0.95 |
| | the same, `--fleet pglib` | 222 | 5.2, 2.6, 3.3 | 5.1, 3.0, 3.0 | 1.00 |
| | the same, `--fleet synthetic` | 223 | 4.8, 3.2, 2.8 | 4.7, 3.1, 2.8 | 0.99 |

The target of 1.1 was just missed twice at 23e388f. One more trial on 8 cores was lost to a bug in the benchmark.
Forty what-ifs at once on 24 workers, checked only by Tieline's validator; the method and the solver also changed after 66ddb94:

| Commit | Seed | Median wait, s | All done, s | Runs an hour per core |
|---|---|---|---|---|
| 7d355c2 | 211 | | stopped after 200 s, set-up included | under 40 |
| 66ddb94 | 211 | 26 | 48 | 126 |
| **1a2c16e**, on fresh workers | 213 | 26 | 44 | 136 |
| **1a2c16e**, the next forty | 213 | **20** | 38 | **157** |
