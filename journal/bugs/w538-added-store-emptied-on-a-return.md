# W538: a store that was added just before an absence was emptied after the return

**Found by** an independent test of [W465's second fix](w465-a-returned-area-follows-its-version.md) on a real cluster.

**How it showed.** The missed version planned a new lake from 50 MWh. The next one had it at 0.

**Cause.** A series that the old plan lacked was joined as zeros, and the level went on from there.

**Fix.** That fix was undone, so W465 is open again.

**Test.** `test_a_store_that_was_added_keeps_its_level`, on a real cluster with periods of 3 s. It fails at 6e0ddce6, with 0 MWh for 500. A first version added the lake before the outage was recorded, and passed there too.
