# B77: Ctrl-C could leave a command hanging

**State:** fixed.

**How it showed.** An independent tester who checked a record against the promises found it. One Ctrl-C left `tieline run` asleep for over twelve minutes, which broke P249. The run itself was not harmed.
Sent within 40 ms of gRPC's start, the signal hung the command in 7 of 305 tries.

**Cause.** The interrupt came while gRPC was starting a call, after it had registered the call and before a thread was there to finish it. Closing the channel then waited for that call.

**Fix.** Ctrl-C is held back until the call has started, which takes no waiting (`client/interrupts.py`). The tester's script then had no hang in 606 tries.

**Test.** `test_an_interrupted_call_is_first_started_and_then_cancelled`, which failed before the fix.

**Cost.** Two system calls for each request from a program's main thread.

**A second reader** sent Ctrl-C within 150 ms of gRPC's start, at 0a3ec2df, with three replicas and busy cores. None of 177 commands hung.
