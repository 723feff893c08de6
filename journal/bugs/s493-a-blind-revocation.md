# S493: a blind revocation missed the keys that came to light later

**State:** fixed.

**Found by** an independent test of the operator's tools, as a lead.

**How it showed.** With `party/` from a backup and no replica running, `revoke desk` exited with status 4 and advised `party status`. That stored the change and exited with 0,
but the key that the desk had got since the backup was still served. `--superseded` did the same, and by reading so did `move`.

**Cause.** The trust file has serial numbers, and nothing kept the name that had been revoked.

**Fix.** A revocation or a move that no ready replica answered is noted in `party/revoking.unfinished`, with its time. The next command that reaches the group extends it to the keys that the replicas know,
before it does anything else. Keys that were first certified later are spared, so the holder may be enrolled again meanwhile, and a backup with an old note harms nobody.

**Cost.** Such a command waits for up to a second. If two copies of the folder have given a replica the same generation, clients cannot tell those two certificates apart, although nodes do.

**Test.** `test_a_blind_revocation_covers_the_keys_that_come_to_light_later` failed first, on real processes.
