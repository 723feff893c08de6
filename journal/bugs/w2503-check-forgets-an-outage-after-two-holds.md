# W2503: `check` forgot a tie's outage once both its ends had been held

**Found by** an independent test of meshed grids. **State:** fixed.

**How it showed.** It took the tie for connected, and found the flows 28 MW off. Our own test showed the same for the ramp of a link that had tripped.

**Cause.** A frozen tie's limits are its flows, so a plan noted no outage for it. After two holds neither end's plan had the note.

**Fix.** The gateway gives its workers every frozen tie's own limits, and no longer only those with a reactance. The note is made from them. Plans that are stored without the note stay as they are.

**Test.** `test_a_ties_outage_is_known_after_both_its_ends_were_held` in `tests/cluster/test_checking_meshed_grids.py`.
