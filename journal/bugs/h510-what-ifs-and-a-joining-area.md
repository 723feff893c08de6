# H510: open what-ifs were refused when an area joined

**State:** fixed.

**Found by** an independent check of a record of clients' requests.

**How it showed.** A roll brought a new area in. Each queued what-if that kept a period was refused, for a `back_to_version` that it did not have.

**Cause.** Every run had to have the latest version's areas, even a what-if that stays on an earlier version.

**Fix.** Only a publishing run must.

**Test.** `TestWhatIfsOnAnEarlierVersionOutliveTheJoiningOfAnArea` failed first.
