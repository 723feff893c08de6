# T5: Three workloads were eased after failures, with no review

**State:** fixed. All three have been reviewed and have a check again.

| What was eased | The review | What was done |
|---|---|---|
| The run with flipped bits got a second worker, after a what-if had missed its ten minutes behind publishing runs ([the account](../damage.md#checking-it)). | **Not as strict.** The second worker hid a bug, which is now known as [B6](b6-what-ifs-without-a-seat.md). | `make faults-flips` has one worker again, and as many faults and versions as the run that failed. At 77a82a8 it kept every promise, over 225 flips and 181 versions. |
| Forecast updates avoid the middle of a solar day, where five of seven full-size runs had been refused ([the account](../suite.md#what-went-wrong)). | **Not as strict.** Nobody knew whether those runs had a schedule, so the change may have hidden a feasible run that is refused. | `tests/negotiation/test_solar_noon.py` makes such updates, and allows a refusal only if a central solve finds no schedule from the same past. |
| The case `kept-stiffness`, that stiffer penalties outside a move's window make schedules cheaper, gave way to a test that they are stiffer. | **Not as strict.** | `TestStiffeningKeptPeriodsMakesSchedulesCheaper` demands a gain of 0.01% again, on the same seeds. Its day has eight periods in place of three. |

**The solar noon.** With three areas of 20 to 30 units and seeds 1 to 14, all 28 updates from periods 10 and 13 came to a valid agreement, in 2 to 126 rounds.
The test keeps two of those seeds, for the sake of time.

At full size we rehearsed the suite's `slow-solar` studies of seeds 10000 to 10005 and 20000, without slow calls, and with an update from period 12 that does not avoid the noon. Three committed valid schedules. The other four have none:
in period 12 the least that the areas' relaxations can export adds up to between 22 and 176 MW. So such refusals are right, and the generator's `--updates` have reason to avoid those hours.
Three of the four were proved. The fourth was not within 220 rounds, which was a remainder of [B8](b8-small-shortage-across-many-ties.md), and now is after 30.

**The stiffness** does gain a little, so it stays. The old case's 80 seeds gave -0.0001%, but its three periods leave a move hardly any to keep. With eight, 600 seeds that the test does not use gave 0.035 ± 0.013%.
With sixteen, 200 seeds gave 0.034 ± 0.022%, and with three, 800 gave 0.010%. The test's own 80 seeds give 0.049%, which is within their noise, so it can fail by chance when the method changes. These are modelled areas. With the real solvers there is only
[one trial](../improving.md#the-options-for-small-areas), of 15 misses in 52 against 18 in 48.

**A second reader** judged the test with eight periods to be as strict as the old one, whose threshold was zero. It uses no clock, and gave the same gain to the last digit in three runs, so load cannot make it fail.
Without the heuristic its gain is zero, and it fails. After a change to the method, a failure should be checked on more seeds, as above.

**Cost.** The suite has the test of the solar noon, and that of the stiffness has longer days. Their time was not measured apart.

## Tests that no longer exist

- `TestStiffeningKeptPeriodsMakesSchedulesCheaper` was removed in e5ebefe1.
