# W234: a new outage was put into kept periods

**Found by** independent tests of the clients and the pages. In a kept period, a tie with 50 MW was "held by outage",
and a running unit was "out of service".

**Cause.** What held a tie, and the changes in the files, came from the new run's files, which have no effect there.

**Fix.** What holds a tie comes from the version that planned the period. A kept period lists changes in the result
alone, so against a much older version it omits those in the files. The area's page shows no limit that came later, by
the control room's code.

**Tests.** In `tests/page/test_alarms.py`: `test_a_new_outage_is_not_put_into_kept_periods`.
