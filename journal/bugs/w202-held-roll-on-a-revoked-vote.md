# W202: a held area crossed the roll on a revoked vote

**Found by** an independent review of the code, and confirmed on a cluster.

**How it showed.** After W201's revocation the area's worker died. The roll held the area at the stale tail.

**Cause.** Only absent areas' votes were compared with the revocations.

**Fix.** `frozen.Covers` asks for an unrevoked vote whenever a frozen area crosses a roll, and the deciding write asks it for held areas too. On its own horizon a held area needs no standing vote, since its gateway votes in person on identical files.

**Tests.** `TestNoAreaIsHeldAcrossARollOnARevokedVote` and `TestARevocationRacesTheDecisionOnAHeldRoll`.
