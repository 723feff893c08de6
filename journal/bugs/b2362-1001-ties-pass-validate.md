# B2362: 1,001 ties passed `validate`

**Found by** an independent test of the limits. **State:** fixed.

**How it showed.** `up` then exited with 4, half done, for a limit that the manual lacked.

**Cause.** Only the coordinator knew its limits on ties and areas.

**Fix.** The grid's file has both, and the formats state them. Sizes still have no single owner: see the open bugs from H2351.

**Test.** `test_validate_knows_the_most_ties_and_areas`.
