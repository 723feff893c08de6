# B461: the upgrade dropped no repeated consent

**Found by** an independent test of the restore's fixes, on real clusters.

**How it showed.** An area that had left and returned before the upgrade was removed without a new consent.

**Cause.** The migration looked for audit entries without their prefix, "revision N of the grid: ". So did its test.

**Fix.** It reads past the prefix.

**Test.** `TestOnlyTheConsentOfAnAreaThatHasReturnedIsDropped` now has the real texts, and fails without it. The original case passes on a store that the earlier release wrote.
