# KH25: one dispatcher can fill the queue (open)

**Found by** a review of [the recorded limits](limits-without-a-fix.md).

**How it showed.** The other dispatchers' runs are rejected.

**Cause.** The queue is not shared out among dispatchers.

**Fix.** None has been tried. A share could be kept for the others.

**Test.** `TestOneDispatcherLeavesRoomInTheQueueForAnother` is expected to fail.
