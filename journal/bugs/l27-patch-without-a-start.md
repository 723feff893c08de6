# L27: a patch that removed a file's start moved its outages

**State:** fixed.

**How it showed.** A file with a `start` stated an outage by period. After `revise --patch` with `"start": null`, the outage had no date, and so fell in those periods of every horizon. There was no warning.

**Cause.** Only a whole new file gave such outages their `counted_from`.

**Fix.** So does a patch that removes the start. A patch cannot change it in any other way.

**Test.** `test_a_patch_that_removes_the_start_moves_no_outage`, which failed first.

**Cost.** None.

**A second reader** found that the fix turned a single outage into a list before the merge. A patch that also changed that outage's `until` then ended in a traceback.
The dates are now given after the merge (`test_a_patch_that_removes_the_start_may_also_change_an_outage`, which failed first).

**A third reader** tried eight patches on each of five forms of outage. No outage that a patch left alone was moved.

**A scenario's patch** that removed the start still moved the file's outages in its own runs, so a unit could be scheduled through its maintenance. Those now keep their hours too, and an outage that only the scenario gives has no date.
Both cases of `test_a_scenario_that_removes_the_start_moves_no_outage` failed first. It holds once the area's workers have been upgraded.

**A fourth reader** saw both cases fail without that fix, and compared 480 combinations of outage, patch and horizon with the file alone. In a run without times, an outage that was counted from another start
was still moved, and one given by its times was rejected. Such a run now places them from the start that was removed (`test_a_scenario_that_removes_the_start_keeps_a_dated_outage_in_a_run_without_times`, which failed first).

**A fifth reader** ran the 480 combinations again, and none differed. Five forms of outage in either field also kept their hours in a run without times when only the scenario gave them, and when the parsed file was copied or pickled.
