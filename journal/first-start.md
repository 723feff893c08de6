# Compiling on first start

## The problem

With nothing in Numba's cache, each worker compiled the same solver. With twelve workers on three cores, `tieline up` saw no worker
become ready for a minute, and gave up after 96 s with exit status 4.

## The options

| Option | Against it |
|---|---|
| Wait longer | It hides a cluster that really is stuck, and twelve compilations are still made. |
| Compile in `up`, before the workers start | Workers under systemd would still all compile, and every `up` would pay for importing Numba. |
| Always load under a lock | Workers would load a full cache one after another, and a background solver at idle priority could hold up the rest. |
| **Take a lock only when Numba is about to compile** | Chosen. One process compiles, and the others then find the cache full. |

A busy machine can stretch even one compilation beyond a minute. So `up` also counts it as progress while an awaited worker's
solver uses the processor, for at most 15 minutes. The same trial then succeeded in 132 s and committed a version. Both trials ran
once, on three cores that other work was competing for, at a load average of about 90 on 32 cores.

## Tracebacks from an interrupted import

A what-if's solver process is started when its first job comes. If the job was withdrawn within a second or so, the worker interrupted a
process that was still importing NumPy, which reports that as an `ImportError` with advice on broken installations. The interrupt also
threw away the loading, which the next job had to repeat. A solver that is loading is now left to finish. After a minute it is
killed outright, which prints nothing.

## Later: compiling before a new cluster starts

`up` now does compile first when it founds a cluster, which costs 0.9 s if the cache is full. [On two cores](wheel.md) the running nodes starved the
worker that had the turn. The lock stays, for workers under systemd.
