# B331 and B201: consent to leave was never used up

**Found by** an independent test of the operator's tools (B331), and an earlier independent test (B201).

**How it showed.** An area left and joined again. A dispatcher could then remove it with no new consent (B331), and it never again
named the latest version while it was cut off (B201).

**Cause.** The gateway kept and repeated its consent for ever, since the coordinator might act on an old inquiry at any time.

**Fix.** The coordinator takes consent only from an inquiry that names its latest version, and that is a condition of its write. So old
inquiries are harmless. The area stops repeating its consent when it installs a version without itself. Before each later vote it asks
a majority whether the grid, or an open run, could leave it out. Once they say no, it drops its mark.

**Earlier releases' stores** kept such a consent through the upgrade. A gateway's migration now stops repeating it, and one that has yet to be used
stands at the coordinator. The coordinator's migration drops a consent that its audit log has twice, which happened only after a return.

**Cost.** An area that returned under an earlier release, and then really agreed to leave again, must repeat that after the upgrade.

**Limit.** Consent stands if the area is put back before any version has lacked it.

**Tests.** `TestAnAreaThatHasReturnedMustAgreeAgainBeforeItIsLeftOut`. For the upgrade, `TestAnAreaThatLeftBeforeAnUpgradeMustAgreeAgainAfterItsReturn`,
`TestAnUpgradedAreaDoesNotRepeatItsOldConsentToLeave` and `TestOnlyTheConsentOfAnAreaThatHasReturnedIsDropped` all failed first.
