# W2911: an outage that was taken back just after the upgrade went on counting

**State:** fixed, in studies with times.

**Found by** an independent test of the replay.

**How it showed.** 33868b8a had counted a mistaken outage. It was taken back after the upgrade, before any run, and counted
for good.

**Cause.** That release deleted an outage when it was repaired, so a converted plan inherits the periods that it had
counted. A worker could not tell such a deletion from a later withdrawal.

**Fix.** The gateway keeps each unit's last eight withdrawn outages, as `taken_back`. They cancel inherited periods.

**Test.** `test_a_counted_trip_stands_although_its_release_deleted_it_on_the_repair`.
