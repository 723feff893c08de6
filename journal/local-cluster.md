# A whole cluster on one machine

`tieline up` starts 51 processes for twelve areas. Tests run several such clusters at once, and
kill, pause and wipe their nodes. Four things that look like plumbing needed a decision.

## Ports

A node's ports are in its peers' configuration, so they must still be free when it comes back.

| Option | Verdict |
|---|---|
| Bind to port 0 and note the number | It comes from the range for outgoing connections, so any client may take it while the node is down. |
| Probe for a free block below that range | A stopped node's ports look free, and two `up`s at once see the same block. |
| A machine-wide register of blocks | Works, but ports 10,000 to 32,767 hold only 291 clusters of 78, so it must also guess which stopped clusters will never return. |
| A random address in 127/8 for each cluster, and fixed ports | Chosen: one line, and no shared state. Two clusters collide with odds of 1 in 16 million. |

Only the last was built. It ties `up` to Linux, and a program that listens on every address at
one of our ports still gets in the way; `up` then reports that the node keeps exiting.

## Knowing what is running

A pid in a file may be a zombie's or somebody else's by now. It is also missing for a node that was
started by hand, or by an `up` that was killed before it wrote the file, and starting that node twice
is the worst outcome. So `up` and `down` search the process table for each node's configuration
file, and `cluster.json` is only ever written.

## Lower priority for solvers

On two cores, twelve solvers compete with the heartbeats of 39 replicas. The plan was `nice`. But
each node has a session of its own, and Linux's autogroups share the processor among sessions before
they look at a process's niceness. Two busy loops on one core, in separate sessions, for 4 s:

| The second loop | Its share |
|---|---|
| unchanged | 50% |
| `nice(10)` | 50% |
| `nice(10)`, and 10 written to `/proc/self/autogroup` | 10% |
| the same with 5 | 25% |

A worker's child therefore has its own session, [unless the worker shares one](bugs/kh8-solvers-load-after-a-restart.md), and sets both. It began with 10 and now has 5. With
10, any other busy program on the machine makes a run ten times slower. With 5, six solvers on a core
still leave a replica a third of it, and an idle replica needs about 1%.

## Getting past a paused replica

The kernel accepts connections for a paused process, so it looks just like a slow one.

| Option | Verdict |
|---|---|
| A short time-out, then the next replica | On a saturated machine every attempt is cut off, and a read fails that patience would have served. Not built. |
| A long time-out | `schedule` has 10 s in all, and with five replicas two may be paused. Not built. |
| Leave the attempt open, and ask the next replica too | Chosen. One mechanism serves the client and the worker. |

It needs every call to be safe to repeat, which is why the client always sends a key. It also has a
price. A gateway with no work holds a worker's request for 3 s, in which the worker keeps asking the
followers whether they now lead. Asking after 0.5 s of silence cost twelve idle workers 0.09 of a
core, so workers now wait 1 s, which is no longer than an election takes.

A worker's own share of a job is small: 4 ms (the median of 300, on a busy machine) to take it, pass
it to the child, and hand in the result over TLS, the scripted gateway's time included.
