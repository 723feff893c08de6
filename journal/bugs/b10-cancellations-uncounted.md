# B10: cancelled runs were missing from the refusal metric

**State:** fixed.

**How it showed.** The alert for a refused run stayed quiet after a cancellation or a deleted scenario.

**Cause.** Only the leader counted outcomes, and these are stored by whichever replica takes the call.

**Fix.** The replica whose write decides such a run counts it.

**Test.** `test_a_cancelled_run_counts_as_refused`.

**Cost.** None.

**A second reader** cancelled one of 200 open what-ifs four times at once, and deleted their scenario twice. The metric counted 200.
