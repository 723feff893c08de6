# B67: an interrupted `load` leaves a new file beside old patches

**State:** fixed: [a load is one write](../loading-a-folder.md), and its test is no longer expected to fail. What follows is the history before that.

**How it showed.** A reader of the fixes of [B38](b38-load-after-a-new-store.md) noted that they cover only a store that lacks its ties or its file. We then interrupted an operator's `load` of a store with both, after its first request to load.
The gateway held the new file, and lacked the new patch. To a gateway, a scenario without a patch leaves its area unchanged, so nothing stops a run of that scenario. The command that was interrupted fails, and the next `load` repairs the store.

**Cause.** A gateway takes the file and each patch in a request of its own, and each is in force at once.

**Why it is open.** No order helps: with the patches first, they apply to the old file. A new store is safe because it declines runs until the last request, but no request makes a used store do so.
A fix needs either such a request, which would stop the area's runs after an interruption, or one that loads several files together. Both change the gateway's API and its store, and neither was tried.

**Test.** `test_an_interrupted_load_leaves_a_file_and_its_patch_both_old_or_both_new` is expected to fail. It looks at what the gateway holds, and starts no run.
