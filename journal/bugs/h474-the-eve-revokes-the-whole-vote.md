# H474: a new plan that does not fit the eve revoked the whole vote

**Found by** a reading of [H204's fix](h204-roll-to-the-last-period.md).

**How it showed.** An area plans again, and has plans for its horizon and its tail, but none for the roll to the day's last period. If it is then absent, even slots that need no roll are refused.

**Cause.** The vote promised that roll, and a revocation cannot take back a part of a vote.

**Fix.** An area can now take back that roll alone, by a version's number in its receipts. That tells the coordinator no more than a vote's `covers_eve` does.
If the coordinator has already made that roll when it hears, it ends the whole vote.

**Test.** `TestANewPlanThatDoesNotFitTheEveLeavesTheRestOfTheVote`, which was expected to fail.
