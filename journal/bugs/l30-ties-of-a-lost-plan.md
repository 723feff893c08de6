# L30: A restore made versions void whose flows every area still had

**State:** fixed by [the commit certificate](../commit-certificate.md). What follows is the history before that.

**How it showed.** An independent tester of the operator's tools found it, with real processes. Two neighbouring gateways were restored, one after the other, and each got version 2 back. Then the coordinator was restored.
It made version 2 void and repeated version 1, with 100 MW on ties that had since been limited to 40.

**Cause.** An area stored the descriptions of a version's ties only with its plan, which a restored gateway does not get back. With neither end's description, the version counted as incomplete, although the digest proved its flows.

**Fix.** A gateway that catches up asks for its ties too, and stores them in the version's record if it lacks the plan. Where no plan describes a tie, a recovery tries those descriptions and that of the version before.
It takes them only if the result matches the version's voucher, so a replica or an area that lies about them cannot put a false tie in the ledger. An unproven description would not do: a tie's direction may be swapped between versions,
and a recovered version's ties can become part of a later run's grid.

The ties are left out when replicas' replies are compared, and when a version is compared with its archived file. A gateway of an earlier release does not ask, and so is sent none.
A version that some area has as void stays void, as in [H36](h36-second-restore-of-a-void-version.md).

**Tests.** `TestAVersionIsRecoveredThoughBothEndsOfATieHaveLostTheirPlans`, whose five recoveries failed without the fix, `TestItsTiesDoNotMakeAVersionAnother` and `TestAnAreaDoesNotStoreTiesThatAreTooLargeForTheirFlows`.
The tester's case now ends with version 2 in force.

**Cost.** Two fields cross the border, `Inquiry.with_ties` and `Version.ties`. A version that a gateway asks for, or stores without a plan, has up to three more series for each tie.
By the code, a gateway that is rolled back takes such a record for another version than an archived file without the ties, and archives no more until it is upgraded again. That needs a restore during which its archive had the version but did not give the plan.

**What is left.** Nothing proves a description if an earlier release committed the version, or if the coordinator's backup is from before the upgrade and has lost the group's identity. Nor is there one to prove if an earlier release
brought both ends up to date and the tie has changed. The version is then void as before: `TestAVersionWithoutAVoucherIsRecoveredThoughBothEndsOfATieHaveLostTheirPlans`.
For the first two, a gateway could have a majority of replicas confirm the ties, and the recovery could believe two ends that agree. That has not been tried.

**A second reader** tried it with real processes, in groups of one, at 0a3ec2df, and did not break it. The versions had a tie that was reversed, narrowed, removed or out, and a roll. Every one was recovered:
also by a second restore, after both gateways had been rolled back to 5489f1a, and from gateways that had archived them and been restored again. A coordinator that is rolled back before its restore still makes them void.
Lying replicas were only read about in the code. By the code the new fields keep the fifth promise: `with_ties` is a constant, an area is sent only its own ties, and it returns only what it was sent.

## Tests that no longer exist

- `TestAVersionWithoutAVoucherIsRecoveredThoughBothEndsOfATieHaveLostTheirPlans` has given way to `TestAnOldVersionIsRecoveredThoughBothEndsOfATieHaveLostTheirPlans`.
- `TestAnAreaDoesNotStoreTiesThatAreTooLargeForTheirFlows` and `TestItsTiesDoNotMakeAVersionAnother` were removed in ea5962f1, with [the commit certificate](../commit-certificate.md).
