# H206: a revocation ended the wrong run's vote

**Found by** an independent record of clients' requests, and a review of the code.

**How it showed.** A run that was submitted after `revoke-vote` lost its vote. Of two runs that were open, the second kept its vote.

**Cause.** The open runs were taken to mean the next version number.

**Fix.** A vote names its run. A revocation has the committed versions up to a known number, and the open runs by name.

**Tests.** `TestARevocationEndsTheVotesOfTheOpenRunsAndOfNoOthers`.
