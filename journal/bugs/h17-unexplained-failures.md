# H17: Two failures that were never explained

**State:** open. The run has been repeated on the fixed code, and kept every promise. Neither failure has been reproduced or explained, so neither has a test that is expected to fail.

**How it showed.** The first full-size fault run with an area at 40 s a call, at f7d5f60, had six late replies. The five that its report shows took
5.2 to 6.5 s, within 17 s of each other, on a machine with a load average over 100 ([the account](../fault-testing.md)). It had no witness for the machine's own stalls.
And one rehearsal ended with an error of the coordinator's that was not recorded ([the account](../unusual-days.md)).

**What is known.** Two bugs that have since been fixed could give just these symptoms. A read could wait for the store beyond its 4 s ([H3](h3-hung-disk.md)),
and a short run at 5489f1a had such a read of 5.7 s on busy cores. A restored run could make the coordinator panic ([H5](h5-restoring-a-finished-run.md)).
That either was the cause is a guess. The review made a run of that size on a quiet machine, with another recorder, and had no late reply.

**The repeat** was `tests/faults/full-size FOLDER 40 540 48` at aebb2a37, on 32 cores that ran nothing else. It is [run 57](../promise-checks.md#the-sixth-check).
It kept every promise through 214 faults, of which 106 hit leaders, with 77,932 calls, 16 versions and 5 what-ifs in 27 minutes.

- No reply was late. Apart from calls to a replica that was paused, and the hostile gateway's floods, the slowest took 1.75 s, where the limit is 5 s.
- No run failed at the coordinator, and no node's log has a panic or a traceback. Of the two refusals, one run was cancelled, and the other had 11 s, which is less than one call to the slow area.
- The witness noted no wake-up or sync that took over 0.5 s. The load average was at most 12, and in no ten seconds were the processors less than 47% idle.

An earlier start of the same command at the same commit has no verdict. The machine was stopped after about ten minutes, and the record was lost.

**What that does not show.** Both the code and the machine's load differed from the first run, so the repeat cannot say which of them caused the late replies. The first run still counts as failed.
The rehearsal's error was never recorded, so nothing can show that it is gone. A run with an area at 40 s has not been made on separate machines.

**A likely cause of the late replies.** The harness starts a machine's nodes in one session, and until [KH8](kh8-solvers-load-after-a-restart.md) was fixed, every solver left it. At a load average over 100,
all the replicas together then had the share of three solvers. That fits late replies within 17 s of each other, and none on a quiet machine. That run has not been repeated under such a load.
