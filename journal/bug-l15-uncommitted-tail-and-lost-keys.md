# L15: A restore could commit a decision that never was, and forget a key

**State:** partly fixed. One area that lies can have a restore drop a version's origin.

**How it showed.** In the simulator, a backup had a decision that never reached a majority, and the run was then cancelled. The restored coordinator served it as a version that no area had, or had with other flows.
Separately, the key of a version newer than the backup published a second time.

**Cause.** A backup keeps its log's tail, since without a leader that may hold acknowledged writes. And the areas knew nothing of keys.

**Fix.** If the areas share the backup's previous version, and every member that kept its disks has another latest version, or has neither it nor a plan for it, the recovery withdraws that version and opens its run again.
Each version now carries its *origin* to the areas: a digest of its key, its first open period and its times. The recovery rebuilds the run from that, if the areas agree on it.

**Tests.** `TestADecisionThatWasOnlyInTheBackupsLogIsWithdrawn`, `TestARestoredCoordinatorKnowsTheKeysAndTimesOfItsVersions`.

**Cost.** `Version.origin` crosses the border, with nothing that an operator cannot read in the run. Versions that an earlier release committed have none, so their keys are still lost. If the uncommitted decision is
that of version 1, nothing shows that the backup is this system's, and it is refused as another group's. It has no committed version to lose.

**A second reader** read the recovery and reran its tests, and found one gap in the comparison, which is under [L4](bug-l4-group-identity.md).

**A third reader** gave the same key again after each of the four restores under [L13](bug-l13-void-acknowledged-version.md), and got the committed run. No uncommitted tail was made with real processes.

**Still open.** `make fuzz` fails in `FuzzRecollections`, within a second. If the areas disagree about a recovered version's origin, the restore keeps none, so that nobody
can forge one. One lying area can therefore erase it. The version and its flows are recovered, but its key is forgotten and its market document is refused.
A vote among the areas would not do, since only two may have heard of a version. A fix to try is to have the version's seal cover its origin. No fix has been tried.
`TestOneAreaCannotEraseTheOriginOfAVersion` is expected to fail.
