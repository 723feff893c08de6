# T8: The fault checker excused more than B14 and a restore require

**State:** fixed.

A second reader, who had written none of it, compared `tests/faults` with that of 5489f1a, and tried the excuses with doctored records. Five passed that should not have.

| What passed | Where |
|---|---|
| A plain run that was accepted after version 1 had been seen, but whose client had first tried before, changed its past and its deadline. The checker of 5489f1a allowed no run that. | Days with events |
| A run that the restored coordinator had called unknown came back. | Runs with restores |
| A call about a forgotten run was rejected as misread, or hung. Those are two records. | Likewise |
| A run that was first submitted after the backup had its outcome changed to that of a run open in the backup. | Likewise |

**Cause and fix.** `givenAPast` went by a client's first attempt, and now goes by the run's own time of submission, which is taken before the latest version is read. All calls about a
forgotten run were taken out of the record, and now only lose their key. The other two excuses have the conditions that they lacked.

**Tests.** The five records are in `TestAnOvertakenRunIsExcusedOnlyForChoosingItsPastAgain` and `TestARestoreIsExcusedOnlyForWhatItMayLose`.

**Cost.** None, since nothing in the system changed.

## The verdict on the changed checks

**Every kind of run that 5489f1a had is now judged at least as strictly,** but for what [B14](b14-horizon-moved.md) requires: a plain run that the first version overtakes may choose its past, and have its deadline brought
forward, once. Their targets, limits, timing, workloads and seeds are unchanged. The new stories are told only by name.

- The checker's tests of 5489f1a pass unchanged against this checker.
- Both checkers, without the validator, judged a day with events of 138,491 calls, and six copies of it with about 590 runs picked for doctoring in each: in their deadlines, pasts, horizons, refusals or progress. The old one made 2,620
  complaints about the copies. The new one made no fewer under any promise, but for those about one run, which is B14's case in the true record too.
- *Survives* excuses `horizon_moved` in a part of the old cases, *outages* binds in more, and the validator only gained checks. That was read.

**The first run with restores broke *one outcome*,** and the checker was then eased. That was right in itself. The three runs had been accepted after the backup began and had no outcome, and the guarantees of 5489f1a say that
newer runs and keys are lost. But the easing went too far, as the table shows. With that undone, the records of that run and of `make faults-restores` keep every promise that needs no validator, and the record of 5489f1a still breaks six.
