# One wheel

**The problem.** Every machine needed the source, make and Go.

| Option | Verdict |
|---|---|
| Download the daemon on first use | It needs a host of our own, and fails in a control room without access to the internet. |
| The daemon as package data, behind a Python script | Every replica would start through an interpreter, and systemd would watch that instead. |
| The daemon among the wheel's scripts, as ruff and uv ship theirs | Chosen. pip puts `tielined` beside `tieline`, where `make install` puts it too. |

Only the last was built. The wheel has 10.8 MB. It is tagged for any Python 3 and one kind of processor, because the daemon is linked statically.
With its dependencies it installs in 29 to 50 s, and takes 555 MB.

**What failed: the first start on two cores.** Each trial ran once, from a new environment with nothing compiled and no Go on the path. The machine
had a load average of 90 to 200 on 32 cores, so the figures are pessimistic, and do not compare exactly.

| `tieline demo` | Cluster ready after | Schedule committed after |
|---|---|---|
| As it was | Stopped after 640 s. The compiling process had been given 16 s of processor time. | |
| With the solver compiled before the nodes start | 210 s | Stopped 40 s into the run |
| And with one replica in each group, on fewer than four cores | 59 s | 80 s |

We had expected the compiler to be the slow part. In fact the other nodes were: in the second trial the 39 replicas used 1.46 of the two cores, the
workers' main processes 0.37, and the solvers, which run at a lower priority, 0.16. A replica probes a link up to 25 times as often once its round trips
exceed 150 ms, as they do on an overloaded machine, and that probably keeps the machine overloaded. This was not changed, because it is how a lossy link is
found quickly. So a replicated cluster of twelve areas still needs more than two busy cores.
