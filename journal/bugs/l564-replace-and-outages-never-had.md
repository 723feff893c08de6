# L564: after `--replace`, a folder ended an outage that it never had

**State:** fixed.

**Found by** an independent test of [H540's fix](h540-conflicts-over-kept-outages.md). The bug was older than that fix.

**How it showed.** After a forecast, Bob's edit needed `--replace`, which kept Ann's outage of coal. He later stated an outage of gas. That load ended Ann's without a conflict, and the next version ran coal in it. Also, since H540's fix, each of Bob's own loads saved a `revision-….json` as if it replaced somebody else's file.

**Cause.** A load with `--replace` was recorded as descending from its result, including the outages that it had only kept. The needless files came from comparing the file in force with the folder's source, which lacks those outages.

**Fix.** A folder's record has a digest of the stated outages that it last descended from. If `--replace` keeps other ones, the load is marked `kept_unseen`. A person's own load is not saved while the next one keeps its outages, but still is before they are ended.

**Not chosen.** Marking every such `--replace` needs no new field, but then a forecast would make the author of an outage conflict with it. Trusting descent from the latest load would miss an outage that was stated with `revise`.

**Cost.** One more field in the record of loads, and up to two more parses of the area's file when a load is recorded. The time was not measured. A record from before this fix lacks the digest, so after `--replace` such a folder needs `--replace` again to end its own kept outage.

**Test.** `TestAReplacingLoadLetsAFolderEndOnlyTheOutagesThatItHasHad` failed first. The case that showed the bug passes on a real cluster. `TestNoLoadEndsAnOutageThatItsFolderNeverHad`, with `--replace` and `revise` added for the occasion, passed on 300 seeds.
