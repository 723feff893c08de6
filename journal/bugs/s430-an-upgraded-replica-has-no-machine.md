# S430: revoking an upgraded replica spared the new keys on its machine

**Found by** an independent test of the operator's tools.

**How it showed.** A worker that was enrolled by hand after the upgrade went on serving.

**Cause.** A replica's machine is read from its certificate, and those of earlier releases name none.

**Fix.** A replica tells its party which machine it is on, and `party renew` certifies that at once. The upgrade has that step, and the timer repeats it.

**Cost.** One renewal for each replica.

**Test.** `test_a_renewal_names_the_machine_of_a_replica_from_an_earlier_release`
