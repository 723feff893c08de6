# B206: an operator's rejected what-if started after all

**Found by** an independent record of clients' requests.

**How it showed.** A late copy of a rejected submission was accepted once the quota had room.

**Cause.** An operator's `id` was dropped, so that its rejections could not push the dispatchers' out of the store.

**Fix.** Each area has a list of rejections of its own. That costs at most 1,000 entries of 2 kB an area.

**Test.** `TestALateCopyOfAnOperatorsRejectedWhatIfStartsNoRun`.
