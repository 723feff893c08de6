# W68: A lone coordinator could serve a version and still count as new

**State:** fixed.

**How it showed.** `TestALoneCoordinatorThatHasFoundAVersionOnItsDiskNoLongerCountsAsNew` failed once in the whole suite, at 1d1ff7fa on 32 cores. A coordinator on an old disk said that there was no version. The test was right, and is unchanged.

**Cause.** A replica that finds a version on its disk discards [its machine's mark](w13a-old-disks.md) that there is none. It did so as it claimed its first term, but it serves reads before that. If it stopped in between, the mark stayed.

**Fix.** It discards the mark as soon as it has caught up, before it answers anything.

**Test.** The same. With the claim delayed by 0.3 s in a trial build, it failed 4 times in 4 without the fix, and passed 4 times in 4 with it. Without that delay it seldom meets the case. Nobody else has read the change.

**Cost.** One more local read at a replica's start.

## Tests that no longer exist

- `TestALoneCoordinatorThatHasFoundAVersionOnItsDiskNoLongerCountsAsNew` was removed in b6596973.
