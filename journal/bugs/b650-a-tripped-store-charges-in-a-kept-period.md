# B650: no OUTAGE for a tripped PyPSA store that was to charge in a kept period

**State:** fixed, before any release had it.

**Found by** an independent test of [B620's fix](b620-a-lakes-river-raises-outage.md), which had caused it.

**How it showed.** A battery tripped from period 0, and the next run kept that period, in which it charged 200 MW. The page showed nothing.

**Cause.** All intake was excused during an outage that the run had, although the run does not plan its kept periods.

**Fix.** In a kept period, only as much is excused as the store takes in some open period while it is out, which is known to be inflow.

**Cost.** A lake gets the quiet notice for a kept period in which its river was larger than in all the open ones.

**Test.** `test_a_tripped_store_that_is_to_charge_in_a_kept_period_is_noticed`. The lake's test now keeps a period too.
