# W317: a restored gateway paired an old plan with new files

**Found by** an independent record of clients' requests under faults.

**How it showed.** A gateway was restored in mid-run, and an outage recorded. The version ran the unit, but listed the outage among its inputs, so a later run held the area on it.

**Cause.** The gateway copied the files for the run again. Workers keep a model by a name that covered only the brief.

**Fix.** That name, and so each job's, covers the files' digest.

**Tests.** `TestAGatewayThatIsRestoredInMidRunGivesItsWorkersTheFilesThatItRecords`.
It was later seen to fail with the digest of the files taken out of `InputsName`.
