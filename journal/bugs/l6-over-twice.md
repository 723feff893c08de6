# L6: `tieline outage --over`, given twice, cancelled booked maintenance

**State:** fixed.

**How it showed.** The first `--over` ended a trip and spared the maintenance. The same command again deleted it.

**Cause.** If nothing was under way, `--over` cancelled every planned outage. That was the documented rule.

**Fix.** A planned outage is cancelled only if `--from` names it. Otherwise the command lists what is booked and exits 2.
Repeating `--over --until` succeeds and changes nothing. In a study without times, an outage
that includes period 0 counts as under way.

**Tests.** `test_over_spares_booked_maintenance_however_often_it_is_given`. One case in `tests/client/test_outages.py` and
one line in `tests/cluster/test_daily_operation.py` relied on the old rule, and now name the outage.

**Cost.** A script that cancels a planned outage must give `--from`.

**A second reader** found that a bare `--over` also cancelled a closure without an end, however far ahead it began. One that
begins after the horizon is now planned, and must be named (`test_over_spares_a_closure_that_begins_after_the_horizon`, and
its twin on a cluster). One that begins within the horizon is still ended, since that is how a trip is recorded. The rule
needs the new field `periods` of `ListTieOutages`, or a version in which the area has a tie. The two changed tests are as
strict as before: each replaces the faulty rule by the new one, and the old form of the command is now checked to be refused.

**A third reader** put a roll between the two commands. The second then deleted maintenance that began with the new horizon,
or even before it, although its time had not come. In a study with times, only the clock now says whether an outage that has
an end is under way (`test_over_spares_maintenance_that_a_roll_has_brought_to_period_0`), so one that lies ahead needs `--from`
even if it includes period 0. An area without ties now takes the horizon's length from its accepted grid
(`test_over_spares_a_distant_closure_in_an_area_without_ties`).

**The mark.** A closure without an end was still ended once a roll had brought it into the horizon, since it was then stored
exactly like a trip. And the third reader's rule had a cost: on a horizon that was not today's, `--over` no longer ended an outage
that was recorded from period 0 with an end, or a trip whose repair had been given a date. An outage now says whether it was booked
ahead, wherever its times would mislead. The command decides that when it records one, and also marks each closure that `--over` spares.
An outage without the mark means what it meant. See `test_over_spares_a_closure_that_a_roll_has_brought_into_the_horizon`,
`test_over_spares_closures_after_a_roll` and `test_over_ends_a_trip_that_has_an_end_whatever_the_date`. One case of
`test_a_change_leaves_the_other_outages_alone` now expects the mark as well.

**Its cost.** `TieOutage.booked` is new. In an area's file the field is `x-booked`, because workers of earlier releases reject
any other. An earlier client drops a unit's marks when it changes that unit's outages. It cannot remove a tie's marked outage until the
coordinator is upgraded. A closure that is given by date, more than two periods ahead, now needs `--from` to be cancelled even within the horizon.

**A fourth reader** ran the new tests on e861da4. All failed there, but for `test_over_ends_a_trip_that_is_dated_by_the_next_period`, which guards against a false refusal.
A closure that came from a file, the page or the API had no mark, so a bare `--over` still deleted it many hours ahead. A revision that stated it again also lost the mark of an earlier `--over`.
While the horizon is in force, an unmarked closure is now booked until it is two periods away, and it is the trips that the command marks (`test_over_spares_a_closure_that_a_file_or_a_program_has_booked`).
The cost is that a trip which an earlier client recorded that far ahead needs `--from`. The two changed tests are as strict: they compare the same outages, and the mark as well.
On a cluster, marks of both kinds lasted through `revise`, `load`, a run and a restart. They reached neither the study nor the result, and a client of 5489f1a listed the outages.

**The last guess** was for an outage with neither a mark nor an end. It counted as a trip before the horizon had begun, or within two periods of the clock. Such a closure is stored exactly like a trip
from a program or an earlier client, so a server that marked it on arrival would only make the same guess. Nothing is guessed now: in a study with times, what has no mark is spared until it begins.
A refusal says what to give, whereas a deletion says nothing. The command marks every such outage that it records, and takes a distant date for a booking whether or not the horizon has begun.
The page marks by the rule for dates, and lets the dispatcher choose otherwise. `--over` no longer needs to mark what it spares.
See `test_over_spares_an_unmarked_closure_until_it_has_begun`, `test_over_spares_a_closure_that_is_dated_in_a_horizon_that_has_not_begun` and `test_an_outage_says_whether_it_is_a_trip`.
`test_over_spares_a_closure_that_a_roll_has_brought_into_the_horizon` now writes out the same unmarked closure that the command used to make for it, and wants it back unchanged.

**Its cost.** A trip that lies ahead needs `--from` if it has no mark, or if it was given by a date more than two periods away, as in a study of a future day.

**A fifth reader** recorded an outage and gave a bare `--over` on real clusters, in a study without times and in past, present and future ones, from the command, the client and the page.
Each did what `docs/outages.md` says. The page's new test fails on the commit before, and the changed tests are as strict. Two faults were found, and their tests failed first:

- In a study without times, a bare `--over` deleted a closure from the file's own `outages` if it had no end. Nobody had recorded that as a trip, so it is now booked unless its mark says otherwise
  (`test_over_spares_a_closure_that_a_file_states_in_a_study_without_times`). The cost is that `--from` must name it.
- An outage that was recorded before anybody knew the periods had no mark, so `--over` refused to end it if the horizon turned out to lie ahead
  (`test_over_ends_a_trip_that_was_recorded_before_the_periods_had_times`).

**What is a trip by definition.** A study without times has no clock, and `--from 8` without an end is how a trip is recorded there, by the command, the page or the API. To end trips is what `--over` asks for.
A closure that is recorded in those words needs the mark, or an end.

**Another reader** put the last two repairs through thirteen sequences of commands, in studies with and without times, and before the periods were known. Both held. But a recorded outage that had the times of a stated one
could be lost: see [L28](l28-recorded-outage-made-stated.md).
