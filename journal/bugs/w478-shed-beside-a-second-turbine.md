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

**A shared forebay.** There the turbine's flow does not show what it takes from the lake, and 72 MWh were shed beside a brook. The tunnel's flow does, if the turbine is the forebay's only way out. In PyPSA the lower price now goes by that flow.
`test_a_brook_in_a_poor_turbines_forebay_excuses_no_miss` failed before, and also checks that no water replaces gas.

**Cost and limits.** A neighbour's power that is dearer than the lowered price no longer refills such a store. A far poorer outlet
adds two variables and three rows a period, whose time was not measured. It has no price of its own if it also pumps, or if a shared
forebay has a second way out, a second tunnel from the lake or a minimum flow. In a model file it has none if its forebay is shared, or if its flow is no power or goes on to another lake.

**Still open.** Load is then shed while it stands idle. `test_a_turbine_that_pumps_or_shares_its_forebay_runs_before_load_is_shed` is
expected to fail for a pump with an efficiency of 0.2, and passes for 0.8. The other cases have no test.

**Why the rest is open.** These were reasoned out, and not built. For a pump, the lower price must go by the positive part of its flow. A reward for that is not convex, so it needs a whole number in each period.
To count from the least flow instead would excuse a miss while it stands idle, which is W448. To count from zero would forbid pumping before generating. With a second way out of a forebay,
no one flow says whose water the turbine took. In a model file the ways would have to be guessed from the rows, and a wrong guess makes a lake cheap to drain.
