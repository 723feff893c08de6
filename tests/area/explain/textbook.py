"""Random areas, and their dispatch as a textbook's LP in angles, without our solvers."""

from itertools import pairwise

import highspy
import numpy as np

from tests.catalogue.handmade import unit_document

PERIODS, BUSES, HOURS = 4, 6, 0.25
TIES = {"out": ("b1", 1, 0.04), "in": ("b4", -1, 0.0)}  # bus, sign of an export, loss factor


def random_area(seed):
    draw = np.random.default_rng(seed).uniform
    units = {}
    for n in range(8):
        mw, slopes = np.cumsum(draw(5, 60, 3)), np.sort(draw(2, 20, 2))
        costs = np.cumsum([50, *slopes * np.diff(mw)])
        units[f"g{n}"] = unit_document(mw[0], mw[2], 1) | {
            "piecewise_production": [{"mw": x, "cost": y} for x, y in zip(mw, costs, strict=True)],
            **{"must_run": 1, "unit_on_t0": 1, "time_up_t0": 9, "time_down_t0": 0},
            "power_output_t0": mw[1],
            "ramp_up_limit": draw(15, 70),
            "ramp_down_limit": draw(30, 70),
            "cost_factor": draw(0.9, 1.1, PERIODS).tolist(),
        }
    ends = [*((n, (n + 1) % BUSES) for n in range(BUSES)), (0, 3), (1, 4), (2, 5)]
    lines = {
        f"l{n}": {"from": f"b{one}", "to": f"b{other}", "reactance": draw(0.1, 0.4)}
        | {"limit_mw": (most := draw(35, 70)), "emergency_limit_mw": 1.4 * most}
        for n, (one, other) in enumerate(ends)
    }
    lines["l8"]["in_service"] = [1, 1, 0, 1]
    shares = draw(0.5, 1, (BUSES, PERIODS))
    wind = {"power_output_minimum": 0, "power_output_maximum": draw(0, 200, PERIODS).tolist()}
    store = {"discharge_mw": draw(10, 30), "capacity_mwh": 50, "initial_mwh": draw(5, 12)}
    return {
        "time_periods": PERIODS,
        "demand": draw(500, 720, PERIODS).tolist(),
        "reserves": draw(60, 150, PERIODS).tolist(),
        "shedding_price": 300,
        "thermal_generators": units,
        "renewable_generators": {"wind": wind},
        "storage": {"dam": store | {"final_mwh": 0}},
        "network": {
            "load_share": {f"b{n}": r.tolist() for n, r in enumerate(shares / shares.sum(axis=0))},
            "lines": lines,
            "contingencies": ["l0", "l3", "l6"],
            "generator_bus": {
                name: f"b{n % BUSES}" for n, name in enumerate([*units, "wind", "dam"])
            },
            "tie_bus": {tie: bus for tie, (bus, *_) in TIES.items()},
        },
    }


class Textbook:
    """`rows` has the balances, the reserves and the lines' limits, for their duals."""

    def __init__(self, area, flows_mw):
        self.area, self.flows_mw, self.lp, self.rows = area, flows_mw, highspy.Highs(), {}
        lp = self.lp
        lp.silent()
        self.mw, self.reserve_mw = {}, {}
        for name, unit in area["thermal_generators"].items():
            self.add_unit(name, unit)
        wind, dam = area["renewable_generators"]["wind"], area["storage"]["dam"]
        self.mw["wind"] = [lp.addVariable(0, mw) for mw in wind["power_output_maximum"]]
        self.mw["dam"] = [lp.addVariable(0, dam["discharge_mw"]) for _ in range(PERIODS)]
        lp.addConstr(HOURS * sum(self.mw["dam"]) <= dam["initial_mwh"])
        self.shed_mw = [lp.addVariable(0, mw, area["shedding_price"]) for mw in area["demand"]]
        for t in range(PERIODS):
            self.add_period(t)
        lp.run()
        self.is_feasible = lp.getModelStatus() == highspy.HighsModelStatus.kOptimal

    def add_unit(self, name, unit):
        lp, points, before = self.lp, unit["piecewise_production"], unit["power_output_t0"]
        steps = [(b["mw"] - a["mw"], b["cost"] - a["cost"]) for a, b in pairwise(points)]
        self.mw[name], self.reserve_mw[name] = [], []
        for factor in unit["cost_factor"]:
            mw = points[0]["mw"] + sum(lp.addVariable(0, x, factor * y / x) for x, y in steps)
            reserve_mw = lp.addVariable()
            lp.addConstr(mw + reserve_mw <= unit["power_output_maximum"])
            lp.addConstr(mw + reserve_mw - before <= unit["ramp_up_limit"])
            lp.addConstr(before - mw <= unit["ramp_down_limit"])
            self.mw[name].append(before := mw)
            self.reserve_mw[name].append(reserve_mw)

    def add_period(self, t):
        lp, area, network, net_mw = self.lp, self.area, self.area["network"], {}
        held_mw = sum(mw[t] for mw in self.reserve_mw.values())
        self.rows["reserve", t] = lp.addConstr(held_mw >= area["reserves"][t])
        for bus, shares in network["load_share"].items():
            net_mw[bus] = lp.addVariable(-np.inf)
            made = sum(self.mw[n][t] for n, at in network["generator_bus"].items() if at == bus)
            taken = shares[t] * area["demand"][t] + sum(
                sign * self.flows_mw[tie][t] + loss * abs(self.flows_mw[tie][t]) / 2
                for tie, (at, sign, loss) in TIES.items()
                if at == bus
            )
            given = made + shares[t] * self.shed_mw[t] - net_mw[bus]
            self.rows[bus, t] = lp.addConstr(given == taken)
        for lost in None, *network["contingencies"]:
            angles = {bus: lp.addVariable(-np.inf) for bus in net_mw}
            left = {bus: 1.0 * mw for bus, mw in net_mw.items()}
            for name, line in network["lines"].items():
                if name != lost and line.get("in_service", [1] * PERIODS)[t]:
                    one, other = line["from"], line["to"]
                    flow = (angles[one] - angles[other]) * (1 / line["reactance"])
                    left[one], left[other] = left[one] - flow, left[other] + flow
                    most = line["emergency_limit_mw" if lost else "limit_mw"]
                    self.rows[name, lost, one, other, t] = lp.addConstr(flow <= most)
                    self.rows[name, lost, other, one, t] = lp.addConstr(-1 * flow <= most)
            for mw in left.values():
                lp.addConstr(mw == 0)

    def price(self, *row):
        return self.lp.getSolution().row_dual[self.rows[row].index] / HOURS

    def end_prices(self, tie):
        bus, sign, loss = TIES[tie]
        draws = 1 + np.sign(self.flows_mw[tie]) * sign * loss / 2
        return draws * [self.price(bus, t) for t in range(PERIODS)]

    def plan(self):
        def values(series):
            return [self.lp.val(each) for each in series]

        given_mw, initial_mwh = values(self.mw["dam"]), self.area["storage"]["dam"]["initial_mwh"]
        level_mwh = (initial_mwh - HOURS * np.cumsum(given_mw)).tolist()
        dam = {"charge_mw": 0, "reserve_mw": 0, "discharge_mw": given_mw, "level_mwh": level_mwh}
        return {
            "area": "a",
            "flows": self.flows_mw,
            "thermal": {
                name: {"on": 1, "mw": values(self.mw[name]), "reserve_mw": values(held)}
                for name, held in self.reserve_mw.items()
            },
            "renewable": {"wind": values(self.mw["wind"])},
            "storage": {"dam": dam},
            "shed_mw": values(self.shed_mw),
        }
