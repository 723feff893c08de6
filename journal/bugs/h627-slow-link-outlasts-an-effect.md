# H627: on a slow link inside a gateway, no run ever committed

**State:** fixed.

**Found by** an independent test of the core under slow links.

**How it showed.** A gateway gave standing votes, and its replicas had round trips of 300 ms. Every run that kept periods was refused at its deadline, even with `--allow-hold`, while `status` reported no fault.

**Cause.** An effect had 5 s in all, and each try began from nothing. Such a vote is a chain of some twenty reads and writes, each of which takes a round trip.

**Fix.** The 5 s now count from the store's last answer to that effect, up to a minute in all. An effect that hangs ends as soon as it did, and every other chain of reads gains too, in the coordinator as well.
Reading all of a vote's records at once would have mended only this chain. A longer limit for the whole would have delayed each effect that really hangs.

The finder's script, in one trial each:

| Round trip | Before | After |
|---|---|---|
| 300 ms | Refused after 120 s | Committed in 17 s |
| 400 ms | | 23 s |
| 500 ms | | 40 s |

**Test.** `TestAnEffectOutlastsItsTimeoutWhileItsReadsAreAnswered` fails without the fix. `TestAnEffectLastsAsLongAsTheStoreAnswers` has the limits.

**Cost.** An effect whose write is always overtaken can now go on for a minute before it is tried again. Nothing else was measured.
