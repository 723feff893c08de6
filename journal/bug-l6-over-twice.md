# L6: `tieline outage --over`, given twice, cancelled booked maintenance

**State:** fixed.

**How it showed.** The first `--over` ended a trip and spared the maintenance. The same command again deleted it.

**Cause.** If nothing was under way, `--over` cancelled every planned outage. That was the documented rule.

**Fix.** A planned outage is cancelled only if `--from` names it. Otherwise the command lists what is booked and exits 2.
Repeating `--over --until` succeeds and changes nothing. Before the horizon begins, and in a study without times, an outage
that includes period 0 counts as under way.

**Tests.** `test_over_spares_booked_maintenance_however_often_it_is_given`. One case in `tests/client/test_outages.py` and
one line in `tests/cluster/test_daily_operation.py` relied on the old rule, and now name the outage.

**Cost.** A script that cancels a planned outage must give `--from`.

**A second reader** found that a bare `--over` also cancelled a closure without an end, however far ahead it began. One that
begins after the horizon is now planned, and must be named (`test_over_spares_a_closure_that_begins_after_the_horizon`, and
its twin on a cluster). One that begins within the horizon is still ended, since that is how a trip is recorded. The rule
needs the new field `periods` of `ListTieOutages`, or a version in which the area has a tie. The two changed tests are as
strict as before: each replaces the faulty rule by the new one, and the old form of the command is now checked to be refused.
