# KH21: a standing vote covers one day's roll (open)

**Found by** a review of the recorded limits.

**How it showed.** The second roll to a midnight is refused while an area is absent, however far its data reach.

**Cause.** A version has flows for one tail, and the area confirms only those.

**Fix.** None is built. Each further day needs the coordinator's flows for it, and one more solve in every area before every vote. A cut-off area cannot extend its vote later, since
the coordinator would not hear of it. With a run every quarter of an hour, a vote's 96 versions end first.

**Test.** `TestAStandingVoteCoversASecondRoll` is expected to fail.
