# B598: a limit changed in a past hour hid a change to the tie's ramp or loss

**State:** fixed.

**Found by** an independent review of the fix for [B565](b565-a-notice-hid-outdated.md). The bug is older than that fix.

**How it showed.** One load cut a tie's `ramp_mw` to 5 MW and changed its limit in an hour that was past. Neither page said OUTDATED. With the ramp alone, both did. The same happens with `loss_factor`, and with the limit of a kept period beside the quiet LIMIT notice.

**Cause.** The coordinator's `changedTies` listed a changed tie with its limits only, and did not say what changed. The pages inferred a change to something else from limits that were the same in every period.

**Fix.** `GetChanges` and the bulletin name the ties that have changed in more than their limits, as `ties_changed_otherwise`, and the pages no longer infer it.
Ramps count only in the periods that the run did not keep. Those into and out of an outage are left out, whether it is today's or the version's: the run may have lifted them, and withdrawing a past outage would otherwise raise a false OUTDATED.

**Cost.** One more field in each message. A ramp that changes only in the period after a withdrawn outage raises no notice, as it never did after one that stands.

**Test.** `test_a_new_ramp_is_outdated_whatever_the_kept_limit` in Chromium, whose second case was an expected failure, and `TestATieIsChangedOtherwiseWhateverItsLimits`.

**A related lead,** seen once and not repeated: after a run kept the present hour above a shared limit that had been cut, neither page had the quiet LIMIT notice that a tie gets. `changedLimits` lists only changes from the run's first open period on.
