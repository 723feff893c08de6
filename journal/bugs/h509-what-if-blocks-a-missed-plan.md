# H509: an open what-if blocked the worker of an area that had returned

**Found by** an independent record of clients' requests.

**How it showed.** The missed versions' plans stayed `unavailable`, and publishing runs were refused, although the area had a worker.

**Cause.** A what-if began again on a missed version without joining again, and only joining waited for that version's plan. Its job then waited for its inputs in the very lane that had to make the plan.
With that mended, the first case still failed on a busy machine: that lane has a low priority, although every publishing run was waiting for it.

**Fix.** A what-if is not admitted on a version until that has its plan. It then also gets the past that the area followed under that version, which it had lacked.
A plan that a missed version awaits is made in the publishing lane, ahead of the runs.

**Tests.** `TestAWhatIfThatBeginsAgainOnAMissedVersionDoesNotBlockItsPlan` and `TestAMissedVersionIsNotPlannedAtAWhatIfsPriority`.
