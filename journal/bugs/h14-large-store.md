# H14: a large sound store was called damaged

**State:** fixed.

The checker was ended at 512 MiB of heap, as a guard against a cycle of pages, but bbolt's check remembers every page. The limit is now 512 MiB
plus a quarter of the file. `TestALargeSoundStorePassesInspection` uses a sparse file, and fails without the fix.

**Cost.** A cycle in a large database now takes more memory before it is recognised.

**A second reader** built a sound store of five million small records, in 804 MiB, and it was called damaged: the check of the manifest remembers every key.
The limit now also grows with each distinct key that this check meets, by four times the key's length and 256 bytes.
`TestASoundStoreOfManySmallRecordsPassesInspection` scales the case down, and fails without that.

**A third reader** inspected and rebuilt sound stores with keys of 2,000 bytes and with values of 1.5 MB, which passed. Two branches that led to themselves were still called damaged, within 3 s.

**Garbage counted too.** That test failed once on a busy machine, and not in 150 repeats. The guard read the whole heap, so the likely cause is a collector that fell behind.
It now collects before it gives a verdict. With `GOGC=off`, the test fails without that and passes with it.
