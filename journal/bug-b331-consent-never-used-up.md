# B331 and B201: consent to leave was never used up

**Found by** an independent test of the operator's tools (B331), and an earlier independent test (B201).

**How it showed.** An area left and joined again. A dispatcher could then remove it with no new consent (B331), and it never again
named the latest version while it was cut off (B201).

**Cause.** The gateway kept and repeated its consent for ever, since the coordinator might act on an old inquiry at any time.

**Fix.** The coordinator takes consent only from an inquiry that names its latest version, and that is a condition of its write. So old
inquiries are harmless. The area stops repeating its consent when it installs a version without itself. Before each later vote it asks
a majority whether the grid, or an open run, could leave it out. Once they say no, it drops its mark.

**Limits.** Consent stands if the area is put back before any version has lacked it. An area that had already returned under an earlier
build keeps its old consent, until it has left and returned once more.

**Test.** `TestAnAreaThatHasReturnedMustAgreeAgainBeforeItIsLeftOut`.
