# H602: a follower could not pass thousands of lost versions

**State:** fixed.

**Found by** an independent test of the fix of [H584](h584-a-follower-cannot-pass-many-void-numbers.md).

**How it showed.** With about 3,000 versions under `lost-through-N`, three of four calls of `GetSchedule` with `after` ran out of their 4 s. That was with three replicas a group, on two busy cores.

**Cause.** `Next` made two or three reads of the store for each lost version.

**Fix.** It passes them as it does void numbers, a hundred to a read. It still looks for each file, since intact versions may lie under the mark.
With 3,071 and 2,847 lost, the same four calls took 0.67 to 0.87 s, in one run on four shared cores.

**Cost.** A stretch of lost versions reads up to 100 keys from the store that are not needed.

**What remains.** Each lost or archived void number costs a look into the archive's folder, so far more of them, or slow storage, could still exceed 4 s. That was not timed.

**Test.** `TestManyLostVersionsTakeFewReads` failed first, with 305 to 750 reads.
