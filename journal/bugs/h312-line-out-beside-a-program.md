# H312: a line's outage beside an external program stopped every run

**Found by** an independent test.

**How it showed.** The area's files were unusable until the outage had ended.

**Cause.** pglib-uc has no word for it, so the file was refused.

**Fix.** A line that is out in all open periods is left out of the program's file. Any other gets `in_service`, which the Egret example obeys.

**Test.** `test_a_program_plans_around_a_line_that_is_out`, in place of an expected failure.

**Cost and limits.** An older program may overlook the field. So no program's bound counts in such a run, and its plans pass only if they fit the true network.
