# H324: a few seconds of read errors condemned intact disks

**Found by** an independent record of clients' requests under disk faults.

**How it showed.** After six seconds of `EIO` under two replicas of three, the group stayed down, and advised a restore that would have destroyed their data.

**Cause.** A replica that could not read its disk at its start counted as blank for its whole life.

**Fix.** A blank replica that is waiting inspects its disk again every 10 s, as the others did already, and starts again once it is sound. The messages name mending the storage before a restore.
An error still counts as blank meanwhile. Otherwise a bad sector, which gives the same error for ever, would keep a replica from copying its group's state.

**Test.** `TestADiskThatCouldNotBeReadForAWhileIsUsedAgain`.
