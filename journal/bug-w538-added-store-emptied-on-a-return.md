# W538: a store that was added just before an absence was emptied after the return

**Found by** an independent test of [W465's second fix](bug-w465-a-returned-area-follows-its-version.md) on a real cluster.

**How it showed.** The missed version planned a new lake from 50 MWh. The next one had it at 0.

**Cause.** A series that the old plan lacked was joined as zeros, and the level went on from there.

**Fix.** That fix was undone, so W465 is open again.

**Test.** None of its own: the code that joined plans is gone, and the simulator has no stores. `TestAMissedVersionIsNotFollowedBeforeTheAreaReturns` fails if that code returns.
