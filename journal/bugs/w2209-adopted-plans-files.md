# W2209 and L2204: an adopted plan lacked its own files

**State:** fixed.

**Found by** an independent test of the core under faults.

**How it showed.** `GetPlan` with `in_force` and `with_inputs` paired an adopted plan with the published version's files
(W2209). And the revision behind its missed version was deleted after 100 more (L2204).

**Cause.** `ReadPlan` always read the installed version's sources. A replan's sources named no revision, so no version
was noted as using it.

**Fix.** `ReadPlan` reads the adopted plan's sources, and those name their revision.

**Test.** `TestAnAdoptedPlanComesWithItsOwnFilesAndItsMissedVersionKeepsThem`.

**Cost.** Missed versions that an earlier release settled still name none. `files --version` has their files.
