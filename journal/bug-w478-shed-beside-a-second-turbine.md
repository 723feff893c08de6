# W478: load was shed while a lake's second turbine stood idle (partly open)

**Found by** an independent test of the fix of W448, before any release had it.

**How it showed.** With turbines of 0.92 and 0.8, 408 MWh were shed to keep a final level.

**Cause.** The cap of 90% of the price of shedding held at the best outlet only.

**Fix.** In PyPSA and in model files it holds at each outlet, unless that brings the price at the best below both four
times the dearest ordinary cost and halfway down to that cost. That bound is a judgement.

No one price serves a yet poorer outlet: 0.05 prices a MWh at 45, below gas, which is W448. So a miss has that outlet's
price only as far as the store would be fuller had the outlet not run. Its minimum flow does not count, nor does a flood
that would have overflowed anyway. Either would let the best turbine drain the lake cheaply afterwards. A higher price on
shedding was weighed too, but would have reached the border prices and made neighbours shed.

**Test.** `test_both_turbines_run_before_load_is_shed`, seen to fail before, and `test_poor_outlets.py`.

**Cost and limits.** A neighbour's power that is dearer than the lowered price no longer refills such a store. A far poorer outlet
adds two variables and three rows a period, whose time was not measured. It has no price of its own if it also pumps, or
shares its forebay with another source, or in a model file if its flow is no power or goes on to another lake.

**Still open.** Load is then shed while it stands idle. `test_a_turbine_that_pumps_or_shares_its_forebay_runs_before_load_is_shed` is
expected to fail for an efficiency of 0.2, and passes for 0.8. The two cases of model files have no test.
