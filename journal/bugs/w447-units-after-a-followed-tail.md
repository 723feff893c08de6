# W447: units do not continue a followed tail (open)

**Found by** fixing [W363](w363-followed-tail-forgotten.md).

**How it showed.** The tail left a unit at 30 MW, with a ramp limit of 40. The next run, with another forecast for the passed hours, had it far higher in the first real one.

**Cause.** A run plans afresh the periods that passed with no version, and its units ramp from that plan.

**Fix.** None is built. Three were examined. To keep those periods, every neighbour would need a plan for them. To pin the area's units in them pins its flows, and a
neighbour that cannot meet those would stop every run, as in H348. To bound only the later periods needs a least output by period, which the built-in solver lacks.
Two more were examined after [W486](w486-a-tail-only-caps-a-level.md). A unit cannot step to its true state as a store could, since its state is in every solver's recursion over the periods.
The worker could plan only the real periods, from the tail, and answer for the passed ones with the tail's flows and a price for any difference. That would serve every format, but it publishes
flows that no plan balances, and needs every kind of task, the validator and `check` to know it.

**The upper half of that bound was then tried, and failed.** The trial stated it in the file, as an `available_mw` of the tail's last output plus one ramp in the first real period. That gave the 70 MW which this bug's test asks for, where the run had 150.
But the cap reaches back into the passed hours through the unit's ramp down. With the other unit out, and a demand that had risen in them, a run that had a plan was 20 MW short. The unit must then have left the tail,
and the worker cannot tell that: see [W486](w486-a-tail-only-caps-a-level.md). So any rule that trusts the tail's outputs can stop every run, and no measurement lets an operator overrule it.

A roll with `--allow-hold` during the absence avoids it, and so does a horizon that starts at the next period.

**Test.** `test_a_unit_ramps_from_where_the_tail_has_left_it` is expected to fail.
