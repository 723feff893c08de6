# W656: shedding in kW went unseen behind a line

**Found by** an independent test of the first fix of [H655](h655-a-name-ends-a-vote.md), which had caused it. **State:** fixed.

**How it showed.** A run committed on a vote that rested on 80 MW of new shedding, and the report said that none was shed.

**Cause.** A cost of 3 for a kWh was compared with 20 for a MWh. `VoLLSouth` and `shed_Reserve` were ruled out by their names.

**Fix.** Those rules are undone. No tester has read this change.

**Test.** Three cases of `test_a_series_that_is_no_power_needs_more_than_a_like_name_to_shed` failed first.

**Cost.** One form of H655 is open again.
