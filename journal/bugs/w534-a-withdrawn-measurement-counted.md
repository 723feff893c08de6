# W534: without times, a measurement that was taken back still counted

**Found by** an independent test of the fix of [W217](w217-roll-loses-a-measurement.md), before any release had it.

**How it showed.** Tomorrow's file was loaded early, and today's was put back. The next run had 900 MWh for 500.

**Cause.** The gateway kept every dropped measurement for the next run. A study without times has no present, so a mistake looks just like a true one that a file leaves out.

**Fix.** That part of the fix was undone.

**Test.** `test_without_times_a_measurement_that_is_taken_back_is_not_counted`.

**Cost.** Without times, a file must again keep its measurement until a run has counted it.
