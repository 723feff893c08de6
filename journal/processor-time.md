# Where the processor time went

## The problem

At 1dc32ce ordinary days were up to 13% slower than at eb95a54, and the coordinator used twice the processor time for a round.
On two cores a full-size run took 123 s. The [later figures](earlier-figures.md#against-the-earlier-method) are on another page.
Those below are single trials on eight cores of a busy machine, unless they say otherwise.

Rounds had not become dearer. An idle full-size cluster used 1.7 cores, against 0.9 at eb95a54, and that time was being divided by the number of
rounds. In a profile, about two fifths of a daemon's idle time was Go's scheduler waking threads. Neither checksums nor the clearing showed in it.

Five small idle clusters ran side by side. Their processor time, as a multiple of eb95a54's:

| 1dc32ce | With a probe every 2 s | With one thread for Go | With two |
|---|---|---|---|
| 2.15 | 1.35 | 1.65 | 2.01 |

Under load it was worse. One round trip of over 150 ms made a replica and its followers probe every link 50 times a second for 3 s. Beside
40 what-ifs, the daemons and workers used 680 s of processor time while the solvers used 460 s.

## Probing less

A link is now probed five times a second only if a leader uses it, and otherwise about once a second (f35c34d). A probe that is held up hurries the
others for 0.4 s. A link that is always slow hurries nothing. The daemon's own polling loops wake on one common beat.

The simulator judged the variants. The needless changes of leader are summed over nine cases of equal loss, each of 20 minutes.

| A follower hurries | Needless changes |
|---|---|
| As before | 0 |
| While it looks clearly better than its leader | 15 |
| While its leader is slow enough to be replaced | 18 |
| That, or after a delay of its own if its leader has had one | 4 |
| **That, or after any delay of its own** | 1 |
| The same, with 30 ms between hurried probes instead of 20, for 0.6 s | 7 |

We guessed that a follower which had seen one loss had seen enough. But its leader waits in proportion to the follower's worst round trip, and only
many probes find a long one.

In 400 simulated trials of each of six faults with 25% loss, every median stayed within 0.2 s of the old one. Two tails are longer. When only a gateway
leader's links to the coordinator are lossy, nine trials in ten are mended within **3.7 s, against 3.3 s**. A leader now samples one of those three
links until there is an alarm. A relay is in place within **3.6 s, against 3.2 s**.
The simulator does not model the longer pauses between probes of an area's many workers.

## Why a hand-over under loss was slow

There were two causes, and neither was the time to notice the loss.

Raft tells the successor to campaign by the stream that carries the log, and only once the successor has the whole log. With 25% loss, a busy stream is
seconds behind, so the transfer timed out. A leader whose transfer has taken 200 ms now repeats the instruction by a call of its own. If the successor's log is too
short to win, it passes the instruction to the other followers.

The fault harness also overstates the time. It asks the replicas in turn who leads, and waits up to 3 s for each, the lossy one included. It was left as it is.
These times run from the start of the fault to the new leader's `term began` in its log:

| | Trials | Time | Over 5 s | A transfer timed out |
|---|---|---|---|---|
| Before | 10 | 2.0 to 6.4 s | 3 | 5 |
| Now | 23 | 2.1 to 4.5 s | 0 | 1 |

By the harness's own clock, the new code still took up to **6.6 s**. `make faults-partitions` kept every promise before f35c34d landed, and again at f238b75.
So did `make faults-pool` there.

## What-ifs

| Tried | Result |
|---|---|
| **A what-if whose inputs and first task in an area equal an earlier one's takes that answer** | Kept. That call took 40 to 130 ms, and now takes under 1. Every later call is solved. |
| **Collect Python's garbage less often, and have glibc keep freed memory** | Kept. Each saved about 5% of a solver's time. |
| **Merge the predictor's curves without sorting, assemble a plan by tables, and remember cost envelopes** | Kept. They were 9% of the profile. Six what-ifs' costs stayed within 0.0001%. |
| **All what-ifs together write at most 1 MiB of checkpoints a second** | Kept. A checkpoint has 270 to 740 kB, ten were written a second, and etcd keeps the last few hundred entries in memory. Under a load that lasts for many minutes the memory may still grow to the old figure, which was not measured. |
| **One thread for Go in each gateway of a local cluster** | Kept. With one in every daemon, a batch on 32 cores took 19.8 s instead of 22.3. But the slowest reads took 169 ms instead of 17, so the coordinator keeps all its threads. |
| Six or ten what-ifs on a worker instead of three | Dropped. Six took 22.3 s against 23.1, which is within the noise, and 45 MB more. |

With one thread in every daemon, five publishing runs took 5% longer in all, and with two they took 4% less. **Whether two threads suit gateways better on a large machine is open,**
because the trial that compared them timed out on a busy host.

What is left is mostly solving. The busiest area's workers set the pace: in a study of three areas they were busy over 90% of the time. Confirming was two fifths of the
solvers' time there. Some what-ifs spend 0.8 s in one area on holding the base version's flows, and then give that up.

## Heavy overload

The promises *prompt*, *available* and *honest errors* had [broken on an overloaded machine](fault-testing.md#the-trials-before-that), and the probes were a suspect. We ran four kinds of fault run at
once on four cores, with the old probes and with the new, at a load average of 257 on the whole machine. Six of the eight were stopped after twelve minutes. Nothing was read back,
so *atomic* and *one outcome* could not be judged, and were reported as broken.

| | Old probes | New probes |
|---|---|---|
| Solves and versions in the first four full minutes | 9,832 and 35 | 13,360 and 47 |
| Hand-overs | 1 | 2 |
| *Available* broken | Once | Once |
| *Prompt* broken | 64 times | **121 times** |
| *Honest errors* broken | Never | Never |

One run with the old probes failed after five minutes, which left more room for the other three from then on.

**So the probes cost throughput, but they were not the cause, and these promises still break.** Leaders did not change needlessly. In the run with the old probes that broke
*available*, a call with 0.04 s of solving took 0.3 s. In the one with the new, a version committed about every 30 s, and a new run waited behind earlier ones for over two minutes.
