# H19: three random studies that were never diagnosed

**State:** partly fixed. Some tiny feasible studies still miss their deadline.

- **A shortage overflowed with no slow area.** That study is now refused with a proof after 24 rounds, and [W14](bug-w14-false-reasons.md) limits the multipliers.
- **A slow area.** While a scarce price climbs, each call looks like a setback. After four the run waited for the slow area in every round, although
  only a dozen rounds then fitted before the deadline. It now does so only if there is time for 20. Of the five refused studies that we looked at, two then committed, and none of
  13 others changed. `TestARunWaitsForEveryAnswerOnlyIfItHasTheTime` shows it.
  **The review's own study stays open.** Its price climbs from 1 to 10,000 in eight calls, and the weights are then so stiff that its error only halves with each
  further call. The 22 calls that fit are too few. `test_a_price_of_shedding_is_found_beside_a_slow_area` is expected to fail.
- **An engine. This stays open.** The review's study commits twice, and its third run is refused. The engine's plans alternate between two, so its residuals never
  pass. To force an agreement there would publish prices that have not converged.

In the open cases the refusal's reason is true, and the last schedule is kept.

**Cost.** A run whose stand-ins fail, and that lacks the time to wait, keeps them to its deadline.
