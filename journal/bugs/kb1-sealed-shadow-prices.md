# KB1: a rebuilt version had lost its shadow prices and gap bound

**Found by** [a check of the promises](../promise-checks.md).

**How it showed.** After the coordinator's restore, a version since the backup had neither, unless it had been archived.

**Cause.** Areas may not see them, so they had no copy.

**Fix.** The coordinator encrypts them, with the shared limits, and every area keeps that with the version. The key comes from the coordinator's secret and the version's signed text, and
AES-GCM shows whether a copy is true. So one honest area is enough. The content is compressed, and then padded to a length that goes by the public grid.

**Cost.** By `BenchmarkSeal`, on a busy core with 192 periods, each version takes this much more at every party, and this much longer to commit.

| Shared limits | Bytes | Time |
|---|---|---|
| 0 | 528 | 0.6 ms |
| 20 | 31,872 | 2.5 ms |
| 2,000 | 135,848 | 12 ms |

**Limit.** Versions from before the upgrade have no seal. Limits of over 64 KiB are left out, and so are prices that take over 256 KiB when compressed. Reads then say that they are lost.
If the prices overflow the usual length, an area can tell that much.

**Tests.** `TestARebuiltVersionHasItsShadowPrices`, `TestASealShowsAnAreaNothing`, and `test_every_read_is_the_same_after_a_restore_or_says_that_it_is_lost`, which now
excuses nothing after the coordinator's restore, and failed first.
