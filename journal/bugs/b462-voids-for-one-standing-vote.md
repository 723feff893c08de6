# B462: one standing vote makes 96 numbers void

**State:** settled by [a later decision](../what-a-restore-cannot-know.md), which also replaced the tests that were expected to fail.

**Found by** an independent test of the restore's fixes, on real clusters.

**How it showed.** The coordinator and area c were restored. Area b had a standing vote, and area a no vote at all. The latest went from 1 to 98.

**Cause.** It takes two intact areas to rule a number out.

**Why it stays.** The replies are just the same if a and c committed 96 versions on b's vote, and a hides them. So any rule that trusts a here lets it have those numbers used again,
in versions that an honest area took part in. Void numbers lose no schedule, and are the lesser fault.

**Test.** `TestOneAreaWithoutAVoteKeepsNumbersFromBeingPassedOver` is expected to fail.
