# W207: an area that awaited a decision planned for the wrong vote

**Found by** an independent test of the core on real processes.

**How it showed.** An area was cut off between its vote and the commit. A later trip was planned for at the older version's flows. The missed version used the tripped unit, and nothing told the operator to revoke.

**Cause.** Only the installed vote was watched, and installing the next deleted its replans.

**Fix.** Every vote that could count has its own list of replans, under a name that the commit does not change. The status shows the vote that is in greater trouble.

**Tests.** `TestAnAreaThatIsCutOffAfterItsVotePlansAgainForThatVote` and `TestAnAreaThatAwaitsADecisionRevokesTheVoteThatItCannotKeep`.
