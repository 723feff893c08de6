# H19: three random studies that were never diagnosed

**State:** partly fixed. Some tiny feasible studies still miss their deadline.

- **A shortage overflowed with no slow area.** That study is now refused with a proof after 24 rounds, and [W14](bug-w14-false-reasons.md) limits the multipliers.
- **A slow area.** While a scarce price climbs, each call looks like a setback. After four the run waited for the slow area in every round, although
  only a dozen rounds then fitted before the deadline. It now does so only if there is time for 20. Of the five refused studies that we looked at, two then committed, and none of
  13 others changed. `TestARunWaitsForEveryAnswerOnlyIfItHasTheTime` shows it.
  The review's own study had another cause. No area quoted a price, so the money scale stayed at its placeholder of 1 while the price was 10,000, and the test asked for more digits
  than the solver has. The scale is now taken from the prices at which the flows first meet. All three of its runs commit, and `test_a_price_of_shedding_is_found_beside_a_slow_area` shows it.
- **An engine. This stays open.** The review's study commits twice, and its third run is refused. The engine's plans alternate between two, so its residuals never
  pass. To force an agreement there would publish prices that have not converged. To let its weights grow without a limit after 30 calls did not help.
  `test_an_engine_agrees_although_no_price_balances_its_whole_units` is expected to fail.
- **A scarce hour between a slow area and an engine. This is open too.** Such runs used to [shed load](bug-w17-engines-stop-too-soon.md), and now run out of calls.
  `test_a_scarce_hour_is_priced_in_time_between_a_slow_area_and_an_engine` is expected to fail.
- **`case3022_goc`** has no test, since it takes 770 s to show.

In the open cases the refusal's reason is true, and the last schedule is kept.

**Cost.** A run whose stand-ins fail, and that lacks the time to wait, keeps them to its deadline.

**A second reader** found the cause in the slow area's study, and ran the review's differential check on fresh seeds of all thirteen kinds, with 8 to 12 s of processor time for a run.

| Build | Runs | Invalid, false bound, false proof or crash | Refused | Unfinished |
|---|---|---|---|---|
| Before the second reader's changes | 486 | 0 | 3 | 6 |
| During them, partly on the slow and engine kinds alone | 521 | 0 | 8 | 11 |
| After them | 191 | 0 | 0 | 3 |

Every refusal had an area at 40 s. Two of the last three unfinished runs were given more time, and committed. This falls short of the 3,000 runs that were asked for, and 5489f1a was not run beside it.

**A third reader** tried the money scale on twelve studies with wind and priced shedding alone, at scales from 0.001 to 100. Eleven committed, at most 1.4% too dear, where the method of 5489f1a committed seven.
The twelfth has a slow area and an engine, and both refuse it at its deadline.
