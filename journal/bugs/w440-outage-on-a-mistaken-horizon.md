# W440: an outage without a date began only with a mistaken horizon

**Found by** a reader of the earlier fixes, as a lead.

**How it showed.** After a roll too far, `tieline outage coal` recorded a trip from that horizon's start, which a run that goes back does not reach.

**Cause.** The default beginning was period 0 of the latest version.

**Fix.** It is now the present, if that is earlier. `--over --from 0` still finds such an outage.

**Test.** `test_a_trip_after_a_mistaken_roll_is_out_now_and_not_only_on_that_horizon`, which fails on the old code.

**Cost and limits.** A study of future days lists today's date for such an outage. A period that is given by its number, or a study of past days, still goes by the latest version.
