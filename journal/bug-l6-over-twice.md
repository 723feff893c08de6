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
