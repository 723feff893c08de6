# W3180: a budget keeps the savings of its former subject

**Found by** an independent test of W2866's fix. **State:** fixed.

**How it shows.** A budget on coal got 300 MWh back for an outage. Its name was then used to limit gas to 600 MWh, and gas gave 900.

**Cause.** The counters are counted again when a budget's subject changes. The weights in a unit's or a store's eras, and the budget's
checkpoint, go by the name alone.

**Fix.** Both go by the name and the subject together (`budget_key`).

**Test.** `test_a_budget_with_a_new_subject_has_none_of_the_old_ones_savings`.
