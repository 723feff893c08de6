# W43: a restored area said that there was no version

**State:** fixed.

**How it showed.** A gateway was restored from an old backup. An intraday run was rightly refused, but with "there is no version to take the past from", while version 9 was in force.

**Cause.** One message served a missing version and a missing plan.

**Fix.** If the run has a version, the message says that the area lacks its plan, and what to do.

**Test.** `test_an_area_that_has_lost_its_plan_does_not_say_that_there_is_no_version`, which failed first.

**Cost.** None.

**A second reader** restored a gateway of a real cluster, got the new message, and followed it: the run from period 0 committed.
