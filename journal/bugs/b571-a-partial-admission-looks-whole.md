# B571: a card of which only the revocations were taken looked admitted

**State:** fixed.

**Found by** an independent test of the fixes of [S518](s518-a-revocation-under-a-used-serial.md) and [S546](s546-a-followed-retirement-is-undone.md), on real processes. The fix of S518 had caused it.

**How it showed.** `admit --json` printed the same as for a whole admission and exited with status 0, although it had dropped the card's new authority.

**Cause.** Only the text for people told the two apart.

**Fix.** The exit status is 3, and the JSON has `"admitted": false`. Status 2 would say that nothing has changed.

**Cost.** None.

**Test.** `test_a_card_of_which_only_the_revocations_are_taken_is_not_reported_as_admitted`.
