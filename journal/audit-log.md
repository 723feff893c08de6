# The audit log

**The problem.** Nothing recorded who had submitted a run or taken a tie out of service. The nodes' own logs would not do:
any replica takes any call, so the record would be spread over three machines, and lost with one of them.

**Where to write an entry.**

| Option | Verdict |
|---|---|
| After each call, in an interceptor | One place for every call. But a replica that dies between the two writes loses the entry, and clients repeat slow calls at a second replica, which would log one change twice. |
| In the change's own transaction, under its time | No contention. But the order would depend on clocks, and bounding the log would need a scan of it. |
| In the change's own transaction, under the next number | Chosen. It costs one more read for each change. A gap cannot occur, and the same write deletes the entry that is 100,000 older. |

None of these was timed, because changes come minutes apart. Runs are not in the log: each has its own record, and
submissions would otherwise all contend for one counter.

Loading and deleting a scenario used to be unconditional writes. They now compare first, because `tieline load` repeats
them for unchanged files, which would have filled the log with changes that changed nothing.

**Who.** The caller's name travels in the request's context, and is put there by the one function that also gives a
call its identity. So a new call, or one from the page, cannot forget it. Trust is the exception. Any replica may be the first
to store a signed trust file, even one that found it on its disk, so the entry names the authority and not the carrier.

**Units' outages** are edits of a file that the gateway cannot read. Teaching the daemon that part of the format would have
broken the rule that the Go side reads no model. The client describes the difference instead, and the page says so.

**Under load.** Eight clients made 880 changes on a real cluster while its leader was killed four times. The log had exactly one entry for each, and no gap.

**What failed.** The area's revision was first stored under a key of its own for each run. The simulator's bound on the keys of a
long run failed by that one key, so the revision moved into the run's copy of the files.
