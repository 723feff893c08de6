# L2910: taking back an ended outage deleted a real trip

**State:** fixed.

**Found by** an independent test of the replay.

**How it showed.** Coal was wrongly recorded as out from period 0, and that was ended. It then tripped. The printed
command that takes back the first removed the trip.

**Cause.** A trip closes the periods from 0 on, so `--from` named both, and one in force came first.

**Fix.** `--from` names the outages that really began then, and the trips of that horizon only if there is none.

**Test.** `test_taking_back_an_ended_outage_spares_a_trip_of_the_same_horizon`.
