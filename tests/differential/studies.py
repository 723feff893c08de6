"""Tiny random studies that mix every feature of areas and borders. Some have no schedule."""

from pathlib import Path
from typing import Any

import numpy as np
from tieline.study.documents import write_json

Document = dict[str, Any]


class Draw:
    """One seed's `grid` and `areas`, as their files have them."""

    def __init__(self, seed: int, periods: int | None = None) -> None:
        self.random = np.random.default_rng(seed)
        drawn_periods = self.pick(1, 2, 3, 4, 6)
        self.periods = periods or drawn_periods
        names = ["a", "b", "c", "d"][: self.pick(2, 3, 3, 4)]
        self._negative, self._meshed = self.chance(0.2), self.chance(0.1)
        ties = {f"t{n}": self._tie(*pair) for n, pair in enumerate(self._ends(names))}
        self.grid: Document = {
            "periods": self.periods,
            "period_minutes": self.pick(15, 60),
            "areas": names,
            "ties": ties,
            "limits": {f"l{n}": self._limit(names, ties) for n in range(self.pick(0, 1, 2, 4))},
        }
        self.areas = {name: self._area(name) for name in names}

    def write(self, folder: Path) -> None:
        write_json(folder / "grid.json", self.grid)
        for name, area in self.areas.items():
            write_json(folder / f"areas/{name}.json", area)

    def revise(self, first: int) -> None:
        """Give the areas new forecasts, and the limits new margins, from a period on."""
        demands = [area["demand"] for area in self.areas.values()]
        for mw in demands + [limit["limit_mw"] for limit in self.grid["limits"].values()]:
            if self.chance(0.5):
                mw[first:] = np.multiply(mw, self.series(0.8, 1.2))[first:].tolist()

    def chance(self, probability: float) -> bool:
        return bool(self.random.random() < probability)

    def pick(self, *options: Any) -> Any:
        return options[self.random.integers(len(options))]

    def number(self, low: float, high: float) -> float:
        return round(float(self.random.uniform(low, high)), 3)

    def series(self, low: float, high: float) -> list[float]:
        return [self.number(low, high) for _ in range(self.periods)]

    def some(self, probability: float, **fields: Any) -> Document:
        return {key: value for key, value in fields.items() if self.chance(probability)}

    def _ends(self, names: list[str]) -> list[tuple[str, ...]]:
        tree = [(self.pick(*names[:n]), names[n]) for n in range(1, len(names))]
        more = range(self.pick(0, 1, 2))
        return [*tree, *(tuple(self.random.permutation(names)[:2].tolist()) for _ in more)]

    def _tie(self, start: str, end: str) -> Document:
        tie: Document = {"from": start, "to": end, "limit_mw": self.number(20, 150)}
        if self.chance(0.3):
            tie |= {"ramp_mw": self.number(5, 50)} | self.some(0.6, flow_t0_mw=self.number(-20, 20))
        if self._meshed and self.chance(0.8):
            return tie | {"reactance": self.number(0.02, 0.3)}
        return tie | self.some(0.5, loss_factor=self.pick(0.01, 0.04, 0.2))

    def _limit(self, areas: list[str], ties: Document) -> Document:
        interface = {"ties": {self.pick(*ties): self.pick(1, -1) for _ in range(2)}}
        position = {"net_exports": {self.pick(*areas): self.pick(1, -1)}}
        draw = self.pick(self.number, self.number, self.series)
        row = {"net_exports": {area: draw(-0.5, 0.5) for area in areas}}
        weights: Document = self.pick(interface, position, row, interface | row)
        return weights | {"limit_mw": self.series(self.pick(-15, 0, 5, 5), 40)}

    def _area(self, name: str) -> Document:
        price = self.number(10, 60)
        units = {f"g{n}": self._unit(price) for n in range(self.pick(1, 2, 3))}
        mw = sum(unit["power_output_maximum"] for unit in units.values())
        wind = {"power_output_minimum": 0, "power_output_maximum": self.series(0, mw / 2)}
        area: Document = {
            "time_periods": self.periods,
            "demand": self.series(0.3 * mw, self.pick(0.6, 0.6, 1) * mw),
            "reserves": self.pick(0, 0, 0.04 * mw),
            "thermal_generators": units,
            "renewable_generators": self.some(0.5, wind=wind),
            "storage": self.some(0.5, store=self._store()),
            **dict.fromkeys(("share_market_flows", "share_equivalent"), self._meshed),
        } | self.some(0.4, shedding_price=3000, reserve_shortfall_price=500, share_offers=True)
        sources = [*units, *area["renewable_generators"], *area["storage"]]
        return area | self.some(0.4, network=self._network(name, sources, mw))

    def _unit(self, area_price: float) -> Document:
        most = self.number(60, 200)
        least, on = most * self.pick(0, 0, 0.2, 0.4), int(self.chance(0.7))
        price = (
            area_price * self.number(0.6, 1.5) * (-1 if self._negative and self.chance(0.6) else 1)
        )
        no_load, bend = abs(price) * self.pick(0, 10), abs(price) * 0.2 / most
        return {
            "must_run": int(on and self.chance(0.3)),
            "power_output_minimum": least,
            "power_output_maximum": most,
            **dict.fromkeys(("ramp_up_limit", "ramp_down_limit"), most * self.pick(1, 1, 0.4)),
            **dict.fromkeys(("ramp_startup_limit", "ramp_shutdown_limit"), most),
            "time_up_minimum": self.pick(1, 2),
            "time_down_minimum": 1,
            "unit_on_t0": on,
            "power_output_t0": on * most / 2,
            "time_up_t0": 3 * on,
            "time_down_t0": 3 - 3 * on,
            "startup": [{"lag": 1, "cost": abs(price) * self.number(0, 50)}],
            "piecewise_production": [
                {"mw": mw, "cost": no_load + mw * (price + bend * mw)}
                for mw in np.linspace(least, most, self.pick(2, 4)).tolist()
            ],
        } | self.some(
            0.25, available_mw=self.series(0.3 * most, 1.2 * most), cost_factor=self.series(0, 2)
        )

    def _store(self) -> Document:
        mwh = self.number(10, 150)
        store = {"discharge_mw": self.series(5, 50), "capacity_mwh": mwh, "initial_mwh": mwh / 2}
        return store | self.some(
            0.6,
            charge_mw=self.number(0, 50),
            minimum_mwh=self.series(0, mwh / 3),
            final_mwh=self.number(mwh / 3, 0.52 * mwh),
            charge_efficiency=self.number(0.7, 1),
            discharge_efficiency=self.number(0.7, 1),
            inflow_mw=self.series(0, 20),
            cost_per_mwh=self.number(0, 20),
            holds_reserve=True,
        )

    def _network(self, area: str, sources: list[str], mw: float) -> Document:
        buses, shares = ["x", "y", "z"], self.random.dirichlet([2, 2, 2], self.periods)
        lines = {
            f"line{n}": {"from": ends[0], "to": ends[1], "reactance": self.number(0.02, 0.3)}
            | {"limit_mw": (limit_mw := self.number(0.2 * mw, 0.9 * mw))}
            | self.some(0.5, emergency_limit_mw=1.3 * limit_mw)
            for n, ends in enumerate(("xy", "yz", "zx", "xy"))
        }
        in_service = [self.pick(0, 1) for _ in range(self.periods)]
        lines[self.pick(*lines)] |= self.some(0.4, in_service=in_service)
        ties = [name for name, tie in self.grid["ties"].items() if area in (tie["from"], tie["to"])]
        return {
            "load_share": dict(zip(buses, self.pick(shares.T, shares[0]).tolist(), strict=True)),
            "lines": lines,
            "generator_bus": {name: self.pick(*buses) for name in sources},
            "tie_bus": {name: self.pick(*buses) for name in ties},
            **self.some(0.6, contingencies=self.pick("all", [self.pick(*lines)])),
            **self.some(0.25, overload_price=self.pick(20, 500)),
        }
