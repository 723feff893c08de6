# H38: a worker waited for ever after its gateways had been away

[The continental day](../final-proof.md#the-continental-day) stopped after version 82. An area had returned from 18 minutes without gateways, and its
status listed no worker for the next 22 minutes, although the worker was solving what-ifs.

The first guess, that the benchmark was asking a follower, was wrong: the stored list of workers was empty too. A worker has two lanes, and each warns
every 30 s while no gateway leads. Ten minutes into the absence, the pairs of warnings became single. A dump of the stacks had the publishing lane in
`SimpleQueue.get`, with a time-out.

The client waits on a new queue for each call, until its next attempt is due, which can be a microsecond away. A loop of
`SimpleQueue().get(timeout=1e-9)` on Python 3.11.7 hung after 21,095 calls. It seems that the time left is computed again after a first wake-up, and that a negative
one means no limit. With no attempt open, nothing ever wakes the caller. Any command or client that was retrying a group could hang in the same way.

`queue.Queue` checks the time left before each wait, and replaces it. The new test makes 200,000 such waits, and fails without the fix.
The day was not run again.
