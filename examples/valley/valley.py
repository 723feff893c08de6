"""A valley with a lake and a gas plant, as an area that brings its own solver."""

from collections.abc import Iterator

import numpy as np
from highspy import Highs, HighsModelStatus
from tieline.adapter import Area, Dispatch, Request, Solution, Solver


class Valley(Solver):
    decisions = ("gas_on",)

    def __init__(self, area: Area) -> None:
        self.ties, self.hours, self.gas = area.ties, area.period_hours, area.file["gas"]
        self.demand_mw = area.series(area.file["demand_mw"])
        self.lake_mwh = float(area.past.get("lake_mwh", [area.file["lake_mwh"]])[-1])
        self.typical_price = self.gas["per_mwh"] * self.hours

    def solve(self, request: Request) -> Solution | None:
        lp, gas, n = Highs(), self.gas, len(self.demand_mw)
        lp.silent()
        on = lp.addBinaries(n) if request.whole else lp.addVariables(n, ub=1)
        gas_mw, lake_mwh = lp.addVariables(n), lp.addVariables(n)
        exports = {tie: lp.addVariables(n, lb=-np.inf) for tie in self.ties}
        for t in range(n):
            water_mw = ((lake_mwh[t - 1] if t else self.lake_mwh) - lake_mwh[t]) / self.hours
            lp.addConstrs(gas["min_mw"] * on[t] <= gas_mw[t], gas_mw[t] <= gas["max_mw"] * on[t])
            exported_mw = lp.qsum(export[t] for export in exports.values())
            lp.addConstrs(water_mw >= 0, gas_mw[t] + water_mw == self.demand_mw[t] + exported_mw)
        cost = self.hours * lp.qsum(gas["per_mwh"] * gas_mw + gas["per_hour"] * on)
        for _, t, state in request.fixed:  # this loop and the next are all that Tieline adds
            lp.addConstr(on[t] == state)
        for terms, target_mw, blocks in request.charges:
            taken = [lp.addVariable(low, high, obj=price) for low, high, price in blocks]
            flow = lp.qsum(sign * exports[tie][t] for tie, t, sign in terms)
            lp.addConstr(flow - lp.qsum(taken) == target_mw)
        lp.minimize(cost + lp.getObjective()[0])
        if lp.getModelStatus() != HighsModelStatus.kOptimal:
            return None
        gap = max(lp.getObjectiveValue() - lp.getInfo().mip_dual_bound, 0) if request.whole else 0
        plan = {"gas_on": lp.vals(on), "gas_mw": lp.vals(gas_mw), "lake_mwh": lp.vals(lake_mwh)}
        return Solution({tie: lp.vals(mw) for tie, mw in exports.items()}, plan, lp.val(cost), gap)

    def violations(self, dispatch: Dispatch) -> Iterator[str]:
        on, gas_mw, lake_mwh = (dispatch.plan[name] for name in ("gas_on", "gas_mw", "lake_mwh"))
        water_mw = -np.diff(lake_mwh, prepend=self.lake_mwh) / self.hours
        needed_mw = self.demand_mw + sum(dispatch.exports_mw.values())
        if abs(gas_mw + water_mw - needed_mw).max() > 0.005:
            yield "supply misses demand"
        if np.max([self.gas["min_mw"] * on - gas_mw, gas_mw - self.gas["max_mw"] * on]) > 0.005:
            yield "the gas plant is outside its range"
        if min(lake_mwh.min(), water_mw.min()) < -0.005:
            yield "the lake is overdrawn, or fills itself"

    def cost(self, dispatch: Dispatch) -> float:
        gas_mw, on = dispatch.plan["gas_mw"], dispatch.plan["gas_on"]
        return float(self.hours * (self.gas["per_mwh"] * gas_mw + self.gas["per_hour"] * on).sum())
