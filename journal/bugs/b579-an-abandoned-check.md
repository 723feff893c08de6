# B579: a killed backup's scratch copy stayed for good

**Found by** an independent test of [H553's fix](h553-rescue-from-a-full-disk.md), which caused it.

**How it showed.** The copy took so much of the store's disk that later backups were checked elsewhere, and never removed it.

**Cause.** Only the chosen folder was swept.

**Fix.** Both are swept before the choice.

**Test.** `test_a_backup_removes_the_copies_that_killed_ones_have_left`. The original case leaves none.

**Cost.** One more listing of a folder, which was not timed.
