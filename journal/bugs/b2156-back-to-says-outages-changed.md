# B2156: `revise --back-to` said that the outages had changed

**State:** fixed.

**Found by** an independent pilot.

**How it showed.** It printed "These have changed too: outages", while maintenance that the mistake had ended stayed
ended.

**Cause.** The file was compared before the gateway had put the outages in force back into it.

**Fix.** The comparison leaves out the outages that stay. The command warns of each that the earlier revision had, and
that stays ended.

**Test.** `test_going_back_says_that_an_outage_stays_ended_and_not_that_it_has_changed`.
