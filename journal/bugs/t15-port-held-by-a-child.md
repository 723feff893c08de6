# T15: A replica's port stayed taken after it had stopped

**State:** fixed.

**How it showed.** One `make test` at aebb2a37, on crowded cores, failed in `TestARefusalNamesItsVersionOnceAnAreaHasConfirmedTheDisk`. A replica that had just stopped could not start again: `listen.peer: ... address already in use`.

**Cause.** A replica forks a child to check its disk. Until that child runs its program, it has a copy of every socket of the process, and a port listens for as long as any copy is open. The daemon's tests have many replicas in
one process. That run left no trace of who held the port, but a loop that closed and opened one beside such forks failed 5,535 times in 30,000. The replica's own tests [had been made to wait](../fault-testing.md) for the same reason.

**Fix.** A port is shut down before it is closed, which ends the listening for every copy. The same loop then never failed. A replica also closes its peer port itself, since its server could not if it had yet to begin serving.
The replica's tests no longer wait for a port.

**Test.** `TestAClosedPortIsFreeThoughAChildStillHasACopy`.

**Cost.** None.

**A second reader** found no fault by reading. No port is handed to another process, which the shutdown would cut off, and a second `Close` cannot reach a descriptor that has been used again.
