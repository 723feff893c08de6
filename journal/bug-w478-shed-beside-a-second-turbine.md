# W478: load was shed while a lake's second turbine stood idle (partly open)

**Found by** an independent test of the fix of W448, before any release had it.

**How it showed.** With turbines of 0.92 and 0.8, 408 MWh were shed to keep a final level.

**Cause.** The cap of 90% of the price of shedding held at the best outlet only.

**Fix.** For PyPSA it holds at each outlet, unless that brings the price at the best below both four
times the dearest ordinary cost and halfway down to that cost. That bound is a judgement.

**Test.** `test_both_turbines_run_before_load_is_shed`, seen to fail before.

**Still open.** A far poorer outlet stays idle: with gas at 80 and shedding at 1,000, one below 36%
of the best. The test's case for it is expected to fail. Going by the worst outlet would bring W448
back: 0.05 prices a MWh at 45, below gas. A full fix needs a price for each outlet. Model files
still go by their best outlet alone, which was not tested.

**Cost.** A neighbour's power that is dearer than the lowered price no longer refills such a store.
