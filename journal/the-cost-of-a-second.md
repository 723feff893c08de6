# The cost of a second

## The problem

At sixty areas the service used a third of an ordinary run's processor time: [230 core-seconds](where-the-time-goes.md) for 2,088 calls. That reads as 110 ms a call, but most of it goes by
the second. A run that only waited used 2.4 cores in the gateways and 1.5 in the workers, which in 40 s is 156 of their 200 core-seconds.

Figures here are for twelve areas with three replicas and 192 periods, and an exact solver of 5 ms a call, on three cores of a busy machine. *Waiting* is a run that one paused worker holds up.

## A worker's calls without gRPC's library

An idle worker makes about four calls a second, and used 14.5 ms a second. gRPC for Python starts a thread whenever a channel gets its first asynchronous call, wakes every 200 ms for each call that is open, and
passes each message through its pool of threads. The gateway already serves the Connect protocol, in which a call is one HTTPS request. So the worker now posts those with the standard library, over connections that it keeps.
Hedging, leases and the rule that a hang-up frees a worker's jobs are as they were. An idle worker uses 4.3 ms a second.
