# S202: a cut-off replica served explanations, even to a revoked operator

**Found by** an independent review of the code.

**How it showed.** `GetPlan` was unavailable, and `GetExplanation` gave a unit's name and price.

**Cause.** Only a read of the store consults the majority, and this call answered from memory.

**Fix.** It reads the version first, which also takes up any revocation. Each poll of the area's page now costs one read.

**Test.** `TestAReplicaWithoutAMajorityServesNoReadButItsHealth` goes over the reads in the service descriptors.
