# W2422: after a lapse, a repair extended an old outage

**State:** fixed.

It shares its cause with [L2210](l2210-repair-deletes-yesterdays-outage.md). That page says how both were found and showed, and has the fix and the tests.
