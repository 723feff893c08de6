# H488: a sound store was called damaged

**Found by** `.ci/run`, once in three runs.

**How it showed.** The checker said that the pages never end, under the test's small limit on its heap.

**Cause.** By reading: it measured the heap after a collection, which spares all that is allocated meanwhile.

**Fix.** Those bytes are subtracted. A true cycle of pages may be found one collection later.

**Test.** `TestASoundStoreOfManySmallRecordsPassesInspection`, unchanged.
