# H549: an area with a dated file could not be held once the timetable's `day` had changed

**Found by** a lead from [the long checks](../the-long-checks.md), and confirmed on a cluster.

**How it showed.** A version's horizon began a period after midnight. A timetable for a rehearsal then shortened the day, and the area lost its worker.
The run was refused, since the area's plan "does not cover this run's periods".

**Cause.** A file without a `start` begins at midnight, so a shorter day moves its numbers to other hours, and that refusal is right. The gateway applied it to every file.

**Fix.** `onSameHours` lets a plan stand if its file has a `start` that no patch removes. It serves a version's plan and a standing vote's alike.

**Test.** `TestAShorterDayEndsOnlyTheHoldOfAFileWithoutAStart`. On a cluster, a dated area was held with and without a standing vote, and one without a `start` was still refused.

**Cost.** The gateway parses the files once more, only if the day has changed. That was not measured.
