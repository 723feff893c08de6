# B2974: an area that has returned can end a restore without comparing

**State:** open.

**Found by** a second reader of the guarantees, in the simulator. It was not run on a cluster.

**How it showed.** An area left, took a backup, and returned. It was restored from that backup while the coordinator was silent, and the restore
ended by itself. It gave no version as the latest meanwhile, and caught up when the link was back. No wrong answer was seen.

**Cause.** The fix of H2746 takes a backup without the area to mean that the area is gone for good. So it skips the check of the backup's
history, the recount of what-ifs, and the blank plans that stand for forgotten votes in open runs. Only the operator can know that.

**Fix.** None yet. The operator could state it with the restore.

**Test.** `TestAnAreaThatHasReturnedEndsNoRestoreWithoutTheCoordinator` is expected to fail.
