# T11: Tests no longer saw a panic, or a stuck leader

**State:** fixed. Nothing in the system changed.

**How it showed.** By reading, while [the changed tests](../changed-tests.md) were being judged.

**Cause.** At 5489f1a a panic in a gateway, or in the coordinator outside a run's step, ended the process, and so failed any test. Now it is logged, and costs a run, an instruction, a page's answer or the leader's term. The simulator still
failed for a gateway's, but threw the coordinator's log away. The daemon's tests threw every log away, and the fault harness looked only for exits. A panic was then seen only if it led to a refusal that the test did not allow.

The daemon's tests also started any replica again, once, if its leader was [stuck](h1-endless-calculation.md). Only two tests need that.
And `TestAFirstSlotRacesARunByHand`, when it was rewritten for [B14](b14-horizon-moved.md), came to pass even if the run by hand was refused.

**Fix.** A logged panic fails a simulation, a test of the daemon, and *stays up* in a fault run. That includes a panic in the method's step, which was survived at 5489f1a too. A test of the daemon allows no restart unless it says so.
The run by hand must commit again. A panic with which the database meets a damaged disk is not counted: the replica starts again in place, as it did at 5489f1a.

**Tests.** `TestAPanicThatANodeSurvivesBreaksAPromise` and `TestASimulationDoesNotSurviveAPanicThatItsCoordinatorDoes`, which both failed before.
With one panic planted in a gateway's first tick, a test of the daemon passed before and now fails, and a real fault run broke *stays up* and no other promise.
The logs of runs with damaged disks, which have the database's panics, and of one with 57 flipped bits have no line that counts.

**Cost.** None. On several machines, only the logs that are in the judged folder are read.
