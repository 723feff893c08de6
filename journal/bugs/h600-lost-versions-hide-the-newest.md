# H600: lost versions beyond void numbers hid the newest ones

**State:** fixed.

**Found by** an independent test of the fix of [H576](h576-void-numbers-end-the-list.md), which had caused it at the coordinator.

**How it showed.** Versions 1 and 2 were under `lost-through-2`, and a restore had made the next numbers void. The first page of `ListVersions` failed with "it is lost for good", although 62 and 63 were intact.

**Cause.** The list reads on until the page is full, and one lost version failed all of it. A gateway did the same.

**Fix.** The page ends before a version that is lost for good. Only a page that would begin with one fails.

**Not chosen.** An empty page, or one that skips the lost version. `export --day` takes unlisted numbers for void, so it would count a wrong revision, or take an older version for the one in force.
It therefore still fails, naming the loss, if it has to page back as far as a lost version.

**Cost.** The coordinator reads the batch that has the lost version again, singly: at most 100 reads. The time was not measured.

**Test.** `TestAPageOfVersionsEndsBeforeOneThatIsLost` failed first.
