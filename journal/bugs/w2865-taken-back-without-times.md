# W2865: without times, an outage that was taken back after the upgrade still counted

**Found by** a reading of the fix for the same fault in studies with times.

**How it showed.** A plan of 33868b8a had counted an outage. If that was taken back before the next run, the run still began with the unit off.

**Cause.** Such a plan's outages stand unless the gateway knows better, and the gateway noted what was taken back only as times.

**Fix.** It notes periods too, also for an outage that had been ended first.

**Test.** `TestThePeriodsThatAreTakenBackOfAnOutageAreNotedWithoutTimes`, and `test_a_counted_trip_can_be_taken_back_without_times` for the worker's half.
