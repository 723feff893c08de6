# H2303: a shedding price of 1e9 had a feasible run refused

**Found by** an independent test of the method. **State:** fixed.

**How it showed.** The run went on for over 3,000 rounds. At 1e5 it committed in 29.

**Cause.** One period's spike swelled the value traded, so pricing ended with the ends 80 MW apart in four others. No later premium could reach their price.

**Fix.** The flows must also meet when spikes are left out of both the mismatch and the value traded. The study commits after 121 rounds.

**Test.** `test_one_spike_does_not_hide_the_mismatch_of_other_scarce_periods`.

**Cost.** At 1e12, which is twenty billion typical prices, pricing still had not ended after 900 rounds (H2820).
