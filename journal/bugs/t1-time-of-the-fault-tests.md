# T1: The short fault tests could run out of Go's ten minutes

**State:** fixed.

**How it showed.** Under load the package `tests/faults` once took 598 s, and once was cut off at 600 s. Its one what-if had used 457 s of its 600.

**Where the time goes.** Both runs below are the first test's, at 5489f1a or just after, with other programs on the machine.

| | Four cores | Two cores |
|---|---|---|
| Faults, and the versions that they wait for | 111 s, 30 versions | 208 s, 27 versions |
| The audit of those versions, with its central solves | 51 s | about 45 s |
| The second test | 61 s | not run |

Nothing waits on a clock. Each story waits for new versions, and the clients keep four or more publishing runs open on one worker an area,
so the time is processor time and grows with the load. On two cores the what-if made 7 rounds in its first 190 s, with gaps of up to 74 s,
and its other 37 in the 14 s after the other clients had stopped. That is [B6](b6-what-ifs-without-a-seat.md), a fault of the service: the what-if
lived as long as the whole test, and its deadline would have been the next limit to be hit.

**The fix.** B6 is fixed. The package has 30 minutes, like the other Go tests. That limit checks no promise, and only ends a test that hangs.
Every limit in the harness, the what-if's deadline among them, and its workload and seed, are unchanged.

**The test.** B6's, for the cause. The limit itself has none.

**The cost.** A fault test that hangs is ended after 30 minutes instead of ten.

**A second reader** finds the test as strict. Only Go's limit for the whole package has changed, which no promise names, and the change touches nothing in the harness.
