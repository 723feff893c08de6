# KH23: by default, sixty areas fill the store in weeks

**State:** open. No fix was built.

**Found by** a review of [the limits that were said to have no fix](../limits-without-a-fix.md).

**Cause.** [The archive](../archive.md) needs a folder that all of a group's replicas share, which no default can name. A version leaves the store only once a majority has read the very same files.

**A way out.** Each replica could keep an archive of its own beside its store. An empty or replaced disk would then have to fetch the files from the others, or two replacements would lose versions.

**Test.** `TestVersionsDoNotFillAStoreByDefault` is expected to fail.
