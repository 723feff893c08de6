# B598: a limit changed in a past hour hides a change to the tie's ramp or loss

**State:** open. No fix was attempted: it was found too late to test one.

**Found by** an independent review of the fix for [B565](bug-b565-a-notice-hid-outdated.md). The bug is older than that fix.

**How it showed.** One load cut a tie's `ramp_mw` to 5 MW and changed its limit in an hour that was past. Neither page said OUTDATED. With the ramp alone, both did. The same happens with `loss_factor`, and with the limit of a kept period beside the quiet LIMIT notice.

**Cause.** The coordinator's `changedTies` lists a changed tie with its limits only, and does not say what changed. `matters` in `changes.js` infers a change to something else from limits that are the same in every period.

**A fix to try.** Send the result of `sameOtherwise` with the tie, in `GetChanges` and in the bulletin, and drop the inference. By the code, that alone would raise a false OUTDATED when a past outage is withdrawn: the run lifted the ramps around it, and `sameOtherwise` excuses only the ramps around today's outages. It should compare the ramps of open periods only.

**Test.** `test_a_new_ramp_is_outdated_whatever_the_kept_limit` in Chromium. The ramp alone passes on both pages. With the kept period's limit changed too, it is an expected failure.

**A related lead,** seen once and not repeated: after a run kept the present hour above a shared limit that had been cut, neither page had the quiet LIMIT notice that a tie gets. `changedLimits` lists only changes from the run's first open period on.
