# S648: a copy grants a key by a wrong clock, unaware of another grant

**State:** open.

**Found by** testing the fix of [S638](s638-a-wrong-clock-outlasts-its-grant.md), on real processes. e2ed776a does the same.

**How it shows.** A person's key is changed after the backup of `party/`. The backup grants another by a clock that is an hour behind, before it has asked the replicas.
`--superseded` revokes that key, and keeps the replaced one.

**Cause.** Neither grant knows of the other, so their clocks order them.

**Tried.** S638's fix has a grant name those that it knows, whatever the clock says. That cannot order these two.

**A second form is a regression.** An independent test of S638's fix changed a key three times, and the restored folder learnt only the third. Its grant, an hour behind, then lost to the first, which it did not know. e2ed776a gets that right.
To rank a grant above the times that it names would mend it, and bring back S638. Each rule fails about as many random histories as the other, so the present one stays.

**Not tried.** `party sign` could ask the replicas first, as `party status` does. That would cover the keys that they have seen, while they answer.

**Test.** `test_a_backup_whose_clock_is_behind_grants_the_newest_key` and `test_a_grant_follows_those_before_a_gap_in_what_its_copy_knows`, expected to fail.
