# W653: slow links inside a gateway counted as a cut

**Found by** an independent test of the fixes of W621, which caused it, and W639.

**How it showed.** An area had a new plan that no version had. Round trips between its gateway's replicas took 0.7 s across the period in
which that plan departed. The operator could read no plan in force, so it followed the published one and emptied a battery. The next
version had `followed`, and emptied it again.

**Cause.** The leader's question about the latest version is a chain of reads. It ran out of time, which counted as the coordinator's
silence. The operator's read of the plan in force ran out of time too, but each single read came within 3 s, so the leader saw no stall.

**Fix.** After half a second of silence the leader also reads the plan in force (`tryPlanInForce` in `gateway/uptime.go`). If that takes
the 4 s that an operator's read has, the gateway counts as stalled until one comes in time. The first verdict is due before the silence
counts as a cut. Deciding this within a look at the votes would not do: a look that begins on slow links can end on sound ones.

The leader's read omits the unpacking and the transfer, so busy cores or large plans make it late only if they would make an operator's
read from that replica late. Like any stall, it withdraws no plan that is already followed.

**Test.** `TestOnASlowStoreAPlanIsFollowedOnlyIfTheOperatorCanReadItInTime`.

**Cost.** While the coordinator is silent and it matters to what is followed, the leader reads the plan in force once a second. Not measured.

**What remains.** Only the leader's read counts, as in W640. Where reads take about 4 s, some succeed and some fail, and the gateway cannot
know which its operator got. At round trips of 0.4 s, some reads of the plan succeeded, `schedule --in-force` failed, and the plan did not
count as followed.

An independent test of the fix saw that twice at 0.42 s, so this part is **open**, without a test. It found nothing else, with cuts, failovers and plans of up to 3.5 MB.
