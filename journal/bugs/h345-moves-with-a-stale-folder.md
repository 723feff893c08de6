# H345: after the loss of every machine, a slightly old `party/` sent the replicas back to their dead addresses

**Found by** an independent test of [the fixes to `party/`](../the-replicas-word.md), before any release had them.

**How it showed.** The backup of `party/` lacked one renewal. The three moves forked from the trust file in the store's backup, which then won.

**Cause.** Rival files could not be merged, and with no replica left there was no way to get the stored one first.

**Fix.** The next command merges them. The restore still needs `--refounded`, since it cannot tell this fork from a drill's.

**Test.** `test_a_merged_file_has_the_changes_of_both`, and `test_a_lone_replica_that_is_moved_with_an_old_copy_keeps_an_expulsion`.
