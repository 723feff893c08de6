"""A harbour with a gas plant, as an engine that takes bids and returns whole plans."""

from collections.abc import Iterator

import numpy as np
from highspy import Highs, HighsModelStatus
from tieline.adapter import Area, Call, Dispatch, Engine, OutOfTimeError, Result


class Harbour(Engine):
    def __init__(self, area: Area) -> None:
        self.hours, self.gas = area.period_hours, area.file["gas"]
        self.demand_mw = area.series(area.file["demand_mw"])
        self.was_on = float(area.past.get("on", [0])[-1])
        self.typical_price = self.gas["per_mwh"] * self.hours

    def plan(self, call: Call) -> Result | None:
        lp, gas, n = Highs(), self.gas, len(self.demand_mw)
        lp.silent()
        lp.setOptionValue("time_limit", call.time_limit_s)
        on, starts = lp.addBinaries(n), lp.addVariables(n, obj=gas["per_start"])
        mw = lp.addVariables(n, obj=gas["per_mwh"] * self.hours)
        exports = {tie: lp.addVariables(n, lb=-np.inf) for tie in call.bids}
        for t in range(n):
            lp.addConstrs(gas["min_mw"] * on[t] <= mw[t], mw[t] <= gas["max_mw"] * on[t])
            lp.addConstr(starts[t] >= on[t] - (on[t - 1] if t else self.was_on))
            lp.addConstr(mw[t] == self.demand_mw[t] + lp.qsum(x[t] for x in exports.values()))
        for tie, bids in call.bids.items():  # this loop is all that Tieline adds
            for t, bid in enumerate(bids):
                sold = lp.qsum(lp.addVariable(ub=step.mw, obj=-step.price) for step in bid.above)
                bought = lp.qsum(lp.addVariable(ub=step.mw, obj=step.price) for step in bid.below)
                lp.addConstr(exports[tie][t] == bid.base_mw + sold - bought)
        lp.run()
        if lp.getModelStatus() == HighsModelStatus.kInfeasible:
            return None
        if not lp.getSolution().value_valid:
            raise OutOfTimeError
        bound, timed_out = lp.getInfo().mip_dual_bound, lp.getModelStatus().name == "kTimeLimit"
        lp.addConstrs(on == lp.vals(on).round())  # The end prices need an exact dispatch.
        lp.setContinuous(on)
        lp.setOptionValue("time_limit", np.inf)
        lp.run()
        plan = {"on": lp.vals(on).round(), "mw": lp.vals(mw)}
        exports_mw = {tie: lp.vals(x) for tie, x in exports.items()}
        return Result(exports_mw, plan, None, bound if bound > -np.inf else None, timed_out)

    def violations(self, dispatch: Dispatch) -> Iterator[str]:
        on, mw = dispatch.plan["on"], dispatch.plan["mw"]
        unmet_mw = abs(mw - self.demand_mw - sum(dispatch.exports_mw.values()))
        outside_mw = np.maximum(self.gas["min_mw"] * on - mw, mw - self.gas["max_mw"] * on)
        for t in np.flatnonzero(unmet_mw > 0.005):
            yield f"supply misses demand by {unmet_mw[t]:.3f} MW in open period {t}"
        for t in np.flatnonzero(outside_mw > 0.005):
            yield f"the plant is {outside_mw[t]:.3f} MW outside its range in open period {t}"

    def cost(self, dispatch: Dispatch) -> float:
        starts = (np.diff(dispatch.plan["on"], prepend=self.was_on) > 0).sum()
        mwh = self.hours * dispatch.plan["mw"].sum()
        return float(self.gas["per_mwh"] * mwh + self.gas["per_start"] * starts)
