# H14: a large sound store was called damaged

**State:** fixed.

The checker was ended at 512 MiB of heap, as a guard against a cycle of pages, but bbolt's check remembers every page. The limit is now 512 MiB
plus a quarter of the file. `TestALargeSoundStorePassesInspection` uses a sparse file, and fails without the fix. A cycle in a large database now
takes more memory before it is recognised.
