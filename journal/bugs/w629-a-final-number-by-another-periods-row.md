# W629: a final level was worked out by another period's coefficients

**Found by** an independent test of the fix of B532. The roll had been wrong before that. **State:** fixed.

**How it showed.** A model file's last level was the number 700, and its turbine's water per MWh varied. The report showed 775, and the next day was committed from that.

**Cause.** The last period's flows were put into the balance of the period before. The report and the roll each had a copy of that sum.

**Fix.** Both use one function, which takes the last balance's own coefficients. Only the inflow and the missing level's weight come from the period before.
If a model's leak and the scale of its rows both vary by period, that weight is still a guess.

**Test.** `test_such_a_level_is_found_by_the_last_periods_own_coefficients` failed first in its three forms. The original case gives 700 twice.

**Cost.** No format changed. Its time was not measured.
