# H474: a new plan that does not fit the eve revokes the whole vote (open)

**Found by** a reading of [H204's fix](bug-h204-roll-to-the-last-period.md).

**How it showed.** An area plans again, and has plans for its horizon and its tail, but none for the roll to the day's last period. If it is then absent, even slots that need no roll are refused.

**Cause.** The vote promised that roll, and a revocation cannot take back a part of a vote.

**Fix.** None has been tried.

**Test.** `TestANewPlanThatDoesNotFitTheEveLeavesTheRestOfTheVote` is expected to fail. It first shows that the same slots commit if the plan fits.
