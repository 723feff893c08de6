# B2419: a repair deleted a daily outage for all later days

**State:** fixed.

**Found by** an independent test of what a run continues from.

**How it showed.** `outage --over` during today's hours of a daily outage removed it from the file.

**Cause.** The client dated it by today in order to compare it, and dropped the whole entry when that day's was under
way.

**Fix.** A daily outage is compared as its next day's, unless `--from` names one of its days.

**Test.** `test_a_repair_spares_a_daily_outage_that_is_under_way`.
