# H218: a rotation from the first backup of `party/` shut out every replica

**Found by** an independent test of the operator's tools.

**How it showed.** `rotate`, `renew` and `retire` all exited 0. No replica had been renewed, and the old key was gone.

**Cause.** All three went by `issued/`, which had no replica.

**Fix.** The folder learns the certificates that the replicas have seen, and `retire` needs their word on which are in use. See [the replicas' word](../the-replicas-word.md).

**Test.** `test_a_rotation_from_the_first_backup_keeps_the_replicas`.
