# B203: a status named a version that no area had

**Found by** an independent review of the code.

**How it showed.** With every area cut off before the decision, `GetStatus` and `GetChanges` named the version that `GetSchedule`
withheld.

**Cause.** The responses to check were listed by hand, and newer ones were missing.

**Fix.** `GetChanges` waits as other reads do. `GetStatus`, `GetHealth` and `ListTieOutages` are needed while areas are away, so
after 0.5 s they answer without that version. A test goes over the descriptors of the coordinator's and the control room's
services, and fails for any response with a version that is not checked. It found `ListTieOutages`.

**Test.** `TestEveryResponseThatCanNameAVersionIsCheckedForAnUnheardOne`.

The finder's script times its cut by `GetStatus`, and so now misses the moment. A copy that goes by the coordinator's log shows the
bug on the old build, and not on this one.
