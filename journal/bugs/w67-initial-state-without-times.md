# W67: Without times, an intraday run takes the state before period 0 from today's file

**State:** fixed, by the attempt below. [No invented input](../no-invented-input.md#the-state-before-period-0-w67) says why it was right after all.

**How it showed.** A tester suspected it from the code, and a developer tried it on a local cluster. In a study without times, a version was published under a scenario in which a unit had been off for ten periods.
The file had it running. An intraday run without the scenario then saw a stop at period 0, and kept the cheap unit off for its minimum down time of four periods.

**Cause.** Only a plan with a start time records how the area stood before its period 0. Any other run joins today's `*_t0` fields to the kept periods, even if those were planned from other values.

**An attempt that failed.** Plans without times recorded their initial state as `x-initial`, a name that earlier releases ignore, and an intraday run took its units' state from there, as it does with times. That made the test
below pass. It was then tried on a local cluster of two areas and six periods, with the unit above and an intraday run from period 2. Each result was judged against the study's files by `tieline check` and by an independent checker.

| Build | The unit is on in periods | Cost | Both checkers |
|---|---|---|---|
| Without the change | 4 and 5 | 165,000 | Valid |
| With it | 2 to 5 | 162,000 | Invalid: the unit starts before its minimum down time is over |

A result is judged over its whole horizon, from the `*_t0` fields of the files. By those, the unit was running before period 0 and is off in the kept periods, so it did stop. Every schedule that starts it before period 4
breaks that rule, however the run has learnt of the scenario's state. So it cannot help to write the field only under a scenario, or to infer the state from the kept periods. The change turned a valid result into an invalid one, and was
withdrawn. A fix of this case has to change what a valid result is, for every checker.

**Not tried.** In the opposite case the intraday run's own scenario patches `*_t0`, and the kept periods were planned without it. That patch could be ignored, but only if the kept plan says that it was made without it, and the
plans of earlier releases do not.

**Until then,** give the study a start time, or give the intraday run the same `*_t0` values as the version whose past it keeps.

**Test.** `test_an_intraday_run_without_times_starts_from_the_state_that_its_past_had` shows it.
