# H17: Two failures that were never explained

**State:** open. Neither has been reproduced, so neither has a test that is expected to fail.

**How it showed.** The only full-size fault run with an area at 40 s a call, at f7d5f60, had six late replies. The five that its report shows took
5.2 to 6.5 s, within 17 s of each other, on a machine with a load average over 100 ([the account](fault-testing.md)). It had no witness for the machine's own stalls.
And one rehearsal ended with an error of the coordinator's that was not recorded ([the account](unusual-days.md)).

**What is known.** Two bugs that have since been fixed could give just these symptoms. A read could wait for the store beyond its 4 s ([H3](bug-h3-hung-disk.md)),
and a short run at 5489f1a had such a read of 5.7 s on busy cores. A restored run could make the coordinator panic ([H5](bug-h5-restoring-a-finished-run.md)).
That either was the cause is a guess. The review made a run of that size on a quiet machine, with another recorder, and had no late reply.

**What is left.** Repeat [the full-size run](../tests/faults/README.md#at-full-size) with `--slow-area 40s`, on an idle machine and with a witness.
[One script](../tests/faults/README.md#at-full-size-on-one-machine) does that on one machine, and has been [rehearsed](promise-checks.md#the-fourth-check) with an area at 2 s.
The run itself has not been repeated on the fixed code, for want of such a machine. [The smaller runs](promise-checks.md) on that code had no late reply.
