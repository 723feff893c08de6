# L18: A restored coordinator blamed an honest area for another's lie

**State:** fixed.

**How it showed.** One area gave a false secret, origin or seal for a version. The coordinator waited, as it should, but said that the first area by name "cannot prove" the version.
No document gave a way out if the liar persisted. To expel the area that was named would have left the liar as the only witness, whose false origin would then have been kept.

**Cause.** The check of the proof returned only whether it held.

**Fix.** The message names the areas on both sides. The runbook says to restore the gateway at fault, or to expel its area.

**Tests.** `TestAContradictionOverAProofNamesTheAreaThatIsAtFault` failed in all three cases. `test_a_person_can_settle_a_contradiction_that_holds_up_a_restore` takes both ways out with real processes.

**Cost.** None. The coordinator still cannot tell which side lies.

**A second reader** only read the fix, and found no fault. Whichever area comes first by name, a disagreement over the secret, the origin or its signature names both sides.

## Tests that no longer exist

- `TestAContradictionOverAProofNamesTheAreaThatIsAtFault` was removed in ea5962f1, with [the commit certificate](../commit-certificate.md).
- `test_a_person_can_settle_a_contradiction_that_holds_up_a_restore` was removed in af0907a2.
