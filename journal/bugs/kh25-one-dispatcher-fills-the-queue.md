# KH25: one dispatcher could fill the queue

**State:** fixed.

**Found by** a review of [the recorded limits](../limits-without-a-fix.md).

**How it showed.** The other dispatchers' runs were rejected.

**Cause.** The queue was not shared out among dispatchers. Nor were the places for publishing runs.

**Fix.** Beyond each limit there are 16 places for dispatchers who hold less than a fiftieth of it: by default four what-ifs, or one publishing run, for each.
A share within the limit would have broken a script that submits the documented 200.

**Cost.** Up to 16 more runs of each kind can be open. What-ifs still start in the order of their deadlines, whoever sent them.

**Test.** `TestAFullQueueHasALittleRoomForOtherDispatchers` failed first.
