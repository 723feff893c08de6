"""A Python class that knows only docs/solvers.md: a MILP that stops at a wide gap.

Its solver has a new seed in every call. It gives no prices. Its file says whether it gives a bound,
and whether it schedules its exports in whole MW.
"""

import random
from collections.abc import Iterator

import numpy as np
from highspy import Highs, HighsModelStatus
from tieline.adapter import Area, Call, Dispatch, Engine, Result

from tests.adapter.outsiders.priority_list import Json, check


class LooseMilp(Engine):
    has_network = False

    def __init__(self, area: Area) -> None:
        self.area, self.typical_price = area, area.file["typical_price"]

    def plan(self, call: Call) -> Result | None:
        file, n = self.area.file, self.area.periods
        lp = Highs()
        lp.silent()
        lp.setOptionValue("time_limit", call.time_limit_s)
        lp.setOptionValue("mip_rel_gap", file["gap"])
        lp.setOptionValue("random_seed", random.randrange(10**6))
        add_exports = lp.addIntegrals if file.get("whole_mw") else lp.addVariables
        series, exports = {}, {tie: add_exports(n, lb=-np.inf) for tie in call.bids}
        for i, unit in enumerate(file["units"]):
            on = series[f"on/{i}"] = lp.addBinaries(n, obj=unit["no_load"])
            mw = series[f"mw/{i}"] = lp.addVariables(n, obj=unit["price"])
            before = [float(self.area.past.get(f"on/{i}", [1])[-1]), *on]
            for t in range(n):
                lp.addConstrs(unit["min_mw"] * on[t] <= mw[t], mw[t] <= unit["max_mw"] * on[t])
                lp.addConstr(lp.addVariable(obj=unit["start"]) >= on[t] - before[t])
        for t, demand_mw in enumerate(self.area.series(file["demand_mw"])):
            output = lp.qsum(series[f"mw/{i}"][t] for i in range(len(file["units"])))
            lp.addConstr(output == demand_mw + lp.qsum(x[t] for x in exports.values()))
        for tie, bids in call.bids.items():
            for t, bid in enumerate(bids):
                sold = lp.qsum(lp.addVariable(ub=step.mw, obj=-step.price) for step in bid.above)
                bought = lp.qsum(lp.addVariable(ub=step.mw, obj=step.price) for step in bid.below)
                lp.addConstr(exports[tie][t] == bid.base_mw + sold - bought)
        lp.run()
        if lp.getModelStatus() == HighsModelStatus.kInfeasible:
            return None
        plan = {name: lp.vals(row).round(0 if "on" in name else 9) for name, row in series.items()}
        bound = lp.getInfo().mip_dual_bound if file.get("bound") else None
        timed_out = lp.getModelStatus() == HighsModelStatus.kTimeLimit
        return Result(
            {tie: lp.vals(x) for tie, x in exports.items()}, plan, bound=bound, timed_out=timed_out
        )

    def violations(self, dispatch: Dispatch) -> Iterator[str]:
        yield from self._check(dispatch)["violations"]

    def cost(self, dispatch: Dispatch) -> float:
        return float(self._check(dispatch)["cost"])

    def _check(self, dispatch: Dispatch) -> Json:
        return check(vars(self.area) | vars(dispatch))


class GivesUpOnce(LooseMilp):
    calls = 0  # in this process

    def plan(self, call: Call) -> Result | None:
        GivesUpOnce.calls += 1
        return None if GivesUpOnce.calls == 2 else super().plan(call)
