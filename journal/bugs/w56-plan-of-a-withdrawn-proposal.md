# W56: A version could have an area's plan from a negotiation that the run had given up

**State:** fixed.

**How it showed.** An independent tester of the core found it, with real processes. An overtaken run proposed, and one area prepared a plan that shed 100 MW. That area's forecast was then lowered, and another area's vote had the run negotiate again.
The tie was full both times. The version had the first plan, with its shedding, beside the prices and the gap bound of the second, while `tieline answered` said that nothing was shed.

**Cause.** A prepared plan's key has the run, the epoch, the base version and the digest of the flows. The first plan under a key stayed, on the argument that any other would be for the same flows. But it need not be for the same files.

**Fix.** The plan is stored with the sequence of its order, and a later order replaces it. A late copy of the earlier order changes nothing. The coordinator decides only once every area has voted on its latest proposal, so no plan is replaced after a decision.
To count the proposals in the key would have been simpler, but a replica of an earlier release would then look for the plan under another name, and lose it during an upgrade.

**Test.** `TestThePlanOfTheLatestProposalUnderAKeyIsKept`, which failed before the fix. Other tests that prepare a plan now pass a sequence, and are otherwise unchanged.

**Cost.** One more small record for each prepared plan, until the run is over.

**A second reader** ran the finder's case on real processes, and the version had the right plan. But a gateway that was backed up between the two proposals, and restored after the commit, installed the withdrawn plan,
since both have one key. It then gave that as the version's, with 100 MW shed, twice in two tries. A backup from after the decision gave the right plan.

**Second fix.** Each proposal now has a key of its own. The leader counts its proposals for a run in the high bits of the key's epoch, which every release puts in the plan's name and none reads otherwise. So the names keep their form,
and a gateway of an earlier release is mended too. A restored gateway has nothing under the version's key, and treats the plan as lost. The replacement by sequence stays, for a coordinator of an earlier release, under which the second reader's case remains.
Two other ways were weighed and not tried. A seal for each proposal would have changed both installing and recovery. Ending the term would have let one area's vote interrupt every run.

`TestAGatewayRestoredWithAWithdrawnPlanDoesNotInstallIt` failed before it. In the second reader's case the restored gateway now says that the plan is not found, and a backup from after the decision still gives the right plan.
The cost is that an area keeps the plan of each withdrawn proposal until the run is over, as it already did if the flows differed.

**A third reader** could not break the second fix, in five variants of that case on real processes ([runs 109, 112 and 115 to 117](../promise-checks.md#the-ninth-check)). The gateway was restored as one of 5489f1a, together with the coordinator, after a roll-back,
and after the coordinator had been killed between the proposals. Each time it said that the plan was not found, the flows were right, and the next run committed. A coordinator that was restored alone recovered the version, and both plans stayed readable.
Under a coordinator of 5489f1a the same script still got the withdrawn plan.

## Tests that no longer exist

- `TestThePlanOfTheLatestProposalUnderAKeyIsKept` was removed in ea5962f1, with [the commit certificate](../commit-certificate.md).
