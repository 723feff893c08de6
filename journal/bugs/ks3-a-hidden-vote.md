# KS3: an area that hid its vote had a number used twice

**State:** settled by [a later decision](../what-a-restore-cannot-know.md), which also replaced the tests that were expected to fail.

**Found by** a reading of [the recovery](../commit-certificate.md).

**How it showed.** Version 2 had committed, and only a dishonest area had installed it. That told a restored coordinator that it had never voted, so number 2 was used again.

**Cause.** One intact area's word was enough to rule a number out.

**Fix.** It takes two, unless only one has kept its disks. To demand all would let a single area make 97 numbers void by claiming a standing vote.

**Cost.** If the coordinator is lost when all areas but one have voted, that number is now void although it was never used.
If an area is restored too, and all the others but one have standing votes, up to 97 are: [B462](b462-voids-for-one-standing-vote.md).

**What is left.** If all the others were absent on standing votes, the one present area can hide up to 96 versions. All ties were frozen in those. Each honest area then says just what
it says after any restore, so the only fix is to make 97 numbers void whenever all areas but one have standing votes, even if only the coordinator is restored. That is possible, and has not been done: it would make [B334](w335-leaving-witness.md) the rule in such grids.
Two areas that lie together are believed too.

**Tests.** `TestAnAreaThatHidesItsVoteDoesNotHaveANumberUsedTwice` failed first. `TestTheOnlyAreaThatWasPresentCannotHaveANumberUsedTwice` is expected to fail.
