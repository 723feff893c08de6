# W67: Without times, an intraday run takes the state before period 0 from today's file

**State:** open.

**How it showed.** A tester suspected it from the code, and a developer tried it on a local cluster. In a study without times, a version was published under a scenario in which a unit had been off for ten periods.
The file had it running. An intraday run without the scenario then saw a stop at period 0, and kept the cheap unit off for its minimum down time of four periods.

**Cause.** Only a plan with a start time records how the area stood before its period 0. Any other run joins today's `*_t0` fields to the kept periods, even if those were planned from other values.

**What a fix needs.** Plans without times would have to record `initial` too. That changes the plan of every such study, and what an earlier build reads during an upgrade. It has not been tried.

**Until then,** give the study a start time, or give the intraday run the same `*_t0` values as the version whose past it keeps.

**Test.** `test_an_intraday_run_without_times_starts_from_the_state_that_its_past_had` shows it.
