# KH28: a restore waited for an area that could know no later version

**Found by** a review of [the limits that were said to have no fix](../limits-without-a-fix.md).

**How it showed.** A restored coordinator answered nothing while one admitted area was silent.

**Cause.** It waited for all replies before it looked at any.

**Tried, and undone.** After 15 s it went on if most areas had replied, and two members had the newest version and no vote outstanding. That proves the latest version,
but a reply says more: whether the area has left or returned, its highest epoch, and whose charges to look for. The guesses for a silent area undid a removal
([W455](w455-a-silent-areas-leaving.md)) and reset a quota ([S458](s458-a-silent-areas-quota.md)). The opposite guess would leave out an area that has returned and answers alone.
A right fix must keep the question open until the area replies, and reconcile it then. A wait is the lesser fault, so the bug is open.

**Test.** `TestARestoreGoesOnWithoutAnAreaThatCanKnowNoLaterVersion` is expected to fail.
