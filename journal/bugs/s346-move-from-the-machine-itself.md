# S346: `party move`, run on the machine that it replaced, spared the keys enrolled there by hand

**Found by** an independent test of [the fixes to `party/`](../the-replicas-word.md).

**How it showed.** The command exited 0, and a worker of the old machine stayed trusted.

**Cause.** The machine on which the command ran was always taken for that of a trial.

**Fix.** It is spared only if every replica has a loopback address. The script that found this runs on such addresses, so it still shows the sparing.

**Test.** `test_a_machine_is_shut_out_by_a_command_that_runs_on_it`.
