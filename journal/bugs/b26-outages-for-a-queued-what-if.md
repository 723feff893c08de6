# B26: A queued what-if ignored outages that had been dropped meanwhile

**State:** fixed. The fault run that showed it [was repeated](../promise-checks.md#the-third-check) at its full length, and kept every promise.

**How it showed.** In `make faults-events` at 370d71f, a what-if waited for 103 s, which is three of that run's days. It then had a unit running through outages that had been recorded before its submission.

**Cause.** A what-if stays on its own horizon ([B14](b14-horizon-moved.md)), but takes an area's file only when its turn comes. By then `tieline outage` had dropped every outage that was over before the
latest horizon began. One roll and one such command are enough. Ties were not affected, since a run's grid is stored when it is submitted.

**The first fix** kept a unit's outage for two weeks longer, since a deadline is at most a week away.

**A second reader** found that to treat a symptom. The cause is the belief that no run plans hours before the latest horizon. A run with `--back-to` does, at any age, and a horizon
can roll by more than two weeks while a what-if waits. Such a run also takes today's grid, so ties were affected after all. On a real cluster, a what-if with `--back-to 1` had
a unit running through its outage, after a roll of 20 days and one more `tieline outage`. The first fix also put two weeks of past outages into every list.

**Fix.** Age alone drops nothing. An area's file keeps its last 1,000 past outages, and the grid its last 200, or fewer if the room is needed for others. The command and the page leave
past ones out of what they show. A what-if still takes an area's file when its turn comes, so it sees later forecasts and repairs, as any run does that starts then.

**Tests.** `tests/cluster/test_past_outages.py`, of which the run failed first. `test_an_outage_stays_while_a_queued_what_if_may_plan_it` wanted an outage gone after 15 days, and now wants it kept.
`test_a_file_forgets_only_the_oldest_of_its_past_outages` and `TestOnlyTheOldestPastOutagesAreForgotten` show the limits. No test queues a what-if on a real cluster, except `make faults-events`.

**Cost.** An area's file grows by up to about 100 kB, and the API's lists include the past outages. To list a file that has one, the command also reads the latest version, for at most 5 s.
A command or a coordinator of an earlier release still drops them all, and leaves no record of that.

**Beyond those numbers** a run silently lacked the oldest outages. Whoever forgets one now widens a span, from the first beginning to the last end that has been forgotten. A run whose open periods,
or last kept one, touch that span is refused with its dates. A count alone would have refused sound runs, and missed the outages that made room for others.
The ties' span is `Grid.forgotten_outages`. An area's is the entry `x-forgotten` of `recorded_outages`, because every release carries that field over to the next file, and accepts a name that is no unit's.
See `test_a_run_over_forgotten_outages_is_refused`, which loads a new file and a new grid in between. The two expected failures became
`test_a_run_that_goes_back_to_a_forgotten_outage_is_refused` and `TestARunThatGoesBackToAForgottenOutageOfATieIsRefused`, which check the refusal at both ends of the span.

**Its cost.** Hours within the span cannot be planned again, even if no outage was in them. Workers and replicas of an earlier release ignore the span, and such a replica drops it when it loads a grid.

**A third reader** found no fault in the refusal. On real clusters with 1,100 past outages of a unit and 900 of a tie, publishing runs on a present and a future horizon committed, and so did what-ifs.
The span reached neither the study, the result nor the list. The cluster's test fails on the commit before, and the two former expected failures are stricter than they were.
