# W465: after a return, the next run continued an older plan than the latest version's

**Found by** an independent test of [the fixes to frozen plans](../frozen-plans.md).

**How it showed.** A gateway was down when its new plan departed. A missed version got that plan, and the area followed it after its return. The next run stated the old one as `followed`, and spent a store twice.

**Cause.** An outdated plan never counted as followed, even once the latest version had it.

**Fix.** The last missed version's plan counts as followed if it is for newer files than the area had followed. A plan is recorded whole, so its open periods before the return count too,
although nobody could read it then. Only a measured level corrects a store for those.

**Test.** `TestAnAreaThatHasReturnedFollowsItsLatestVersion`.

**Still open.** `TestAMissedVersionIsNotFollowedBeforeTheAreaReturns` is expected to fail: a period that ended before the return counts as followed.

**A second fix was undone** (1a7a4923, 6e0ddce6). The gateway joined the old plan's ended periods to the new one's, and the worker carried each store's level across.
But the old plan knows nothing of the newer files, so that caused [W537](w537-charged-in-an-outage-before-a-return.md) and [W538](w538-added-store-emptied-on-a-return.md).
A fix must replay the old plan's powers under those files. Three simpler options were rejected:

| Option | Verdict |
|---|---|
| Continue the old plan if the run keeps no period after the return | It is exact, but a run nearly always keeps the period of the return. |
| Give the version a plan that continues the old one from the return | It publishes open periods on older files, which was W370. |
| Join the series, and no more | The last kept level is still the new plan's, so nothing is gained. |

**Why there was no third attempt.** The bug needs newer files, and those may forbid the old plan in the very periods in question, as an outage does. Nobody has then confirmed any plan that the area could have followed.
A replay would have to guess what it did instead. With a model file or an operator's own solver, Tieline cannot even tell from the file which series an outage binds.
So no fix is sure in every format. A replay of a store's powers in the built-in format alone was tried for [W486](w486-a-tail-only-caps-a-level.md), and failed: it credits a charge that a tripped unit could not supply.
It was not tried here, where newer files are the bug's very trigger.
