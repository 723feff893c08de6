# H3221: `check --prices` fails on a version that held a meshed area

**Found by** an independent test of meshed grids. **State:** open.

**How it showed.** Updates of five public grids each held one area. On case793_goc and case2000_goc the check ended with a `SolverError`
and its traceback. The status was then 1, which means an invalid result. On case500_goc it had not ended after four minutes on a busy
machine. The same grids' versions without a held area passed it.

**Cause.** `CentralDispatch` fixes the held area's flows and market flows to 1 kW, which leaves the programme at the edge of feasibility.
On case793_goc, HiGHS then gave no verdict on a MW more or less of demand, and `price_range` expects an optimum or infeasibility.

**Fix.** None. To call such a price unchecked would end the traceback. Room in the frozen loops, which
[W3220](w3220-prices-beside-a-held-area.md) needs too, would probably end its cause.

**Test.** None. No small study has shown it.
