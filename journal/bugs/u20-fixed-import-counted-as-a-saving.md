# U20: a fixed import counted as a saving

**State:** fixed.

**Found by** following the pilot's page.

**How it showed.** The pilot's week saved 2.84 million, where 1.92 is right.

**Cause.** The default baseline set every flow to 0, even one that the tie's limits fix.

**Fix.** Each tie carries the least that its limits allow.

**Test.** `test_a_fixed_flow_is_no_saving_even_while_an_area_is_held`.
