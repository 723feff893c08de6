# H584: a follower could not pass thousands of void numbers

**State:** fixed.

**Found by** an independent check of clients' requests under load, as a lead.

**How it showed.** After `restore --give-up 10000`, five of six calls of `GetSchedule` with `after` ended as `unavailable` after 4 s, and so did two of three of a gateway's `ListVersions`.
That was with three replicas a group, on two busy cores. A repeated call begins at the same number, so it gets no further.

**Cause.** `Next` and `Area.Committed` made one or two reads of the store for each void number.

**Fix.** Once they meet a void number, `voidsFrom` reads a hundred at a time. It opens archived files singly, and none beyond the first that is not void, so a later damaged file does no harm.
The same case then took 0.15 to 0.45 s a call, and all nine such calls succeeded.

**Cost.** Each stretch of void numbers reads up to 100 versions from the store that are not needed.

**What remains.** Each archived void number still costs one file. For that, and for versions under `lost-through-N`, see [H602](h602-a-follower-cannot-pass-many-lost-versions.md).

**Test.** `TestManyVoidNumbersTakeFewReads`. With 3,000 numbers, the old code made 3,001 to 9,003 reads.
