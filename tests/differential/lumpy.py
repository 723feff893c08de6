"""Tiny random studies in which a few large units decide the cost."""

from tests.differential.studies import Document, Draw

SHEDDING_PRICE = 3000


class LumpyDraw(Draw):
    """A scarce one needs nearly every unit at its peak. A linear one has no decisions."""

    def __init__(
        self, seed: int, periods: int | None = None, *, scarce: bool = False, linear: bool = False
    ) -> None:
        self._scarce, self._linear = scarce, linear
        super().__init__(seed, periods)
        if self.chance(0.7):
            self.grid["limits"] = {}
        for limit in self.grid["limits"].values():
            limit["limit_mw"] = self.series(10, 120)

    def _tie(self, start: str, end: str) -> Document:
        tie = {"from": start, "to": end, "limit_mw": self.pick(50, 100, 100, 200, 200, 9999)}
        return tie | self.some(0.25, ramp_mw=self.pick(20, 50), loss_factor=0.02)

    def _area(self, name: str) -> Document:
        units = {f"{name}{n}": self._large_unit() for n in range(self.pick(1, 2, 2, 3))}
        mw = sum(unit["power_output_maximum"] for unit in units.values())
        return {
            "time_periods": self.periods,
            "demand": self.series(0.3 * mw, (1.15 if self._scarce else 0.85) * mw),
            "reserves": 0,
            "thermal_generators": units,
            "shedding_price": SHEDDING_PRICE,
        }

    def _large_unit(self) -> Document:
        most, price = self.pick(50, 100, 150, 200, 300, 400), self.pick(*range(15, 95, 5))
        least, on, lasts = most * self.pick(0.3, 0.4, 0.5, 0.6), self.pick(0, 1), self.pick(1, 2, 3)
        if self._linear:
            least, on = 0, 1
        ramps = ("ramp_up_limit", "ramp_down_limit", "ramp_startup_limit", "ramp_shutdown_limit")
        return {
            "must_run": int(self._linear),
            "power_output_minimum": least,
            "power_output_maximum": most,
            **dict.fromkeys(ramps, most),
            **dict.fromkeys(("time_up_minimum", "time_down_minimum"), lasts),
            "unit_on_t0": on,
            "power_output_t0": on * least,
            "time_up_t0": 5 * on,
            "time_down_t0": 5 - 5 * on,
            "startup": [{"lag": lasts, "cost": self.pick(0, 500, 2000)}],
            "piecewise_production": [{"mw": mw, "cost": mw * price} for mw in (least, most)],
        }
