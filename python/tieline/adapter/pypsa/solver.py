"""The adapter itself. Reading and checking need no PyPSA, which takes seconds to import."""

from collections.abc import Iterable, Iterator, Mapping
from dataclasses import replace
from importlib import import_module
from importlib.util import find_spec
from typing import TYPE_CHECKING

import numpy as np

from tieline.adapter import Area, Dispatch, Line, Network, Request, Solution, Solver
from tieline.adapter.pypsa.allowances import Allowances
from tieline.adapter.pypsa.file import NetworkFile
from tieline.adapter.pypsa.history import History
from tieline.adapter.pypsa.levels import giving_way
from tieline.adapter.pypsa.outages import taken_out
from tieline.adapter.pypsa.plant import own_store, own_unit, store_data, unit_data
from tieline.adapter.pypsa.reach import level_limits, with_reachable_set_points
from tieline.adapter.pypsa.rules import Rules
from tieline.adapter.pypsa.spill import without_needless_spill
from tieline.adapter.pypsa.translation import PypsaTranslation
from tieline.area.model.eras import Eras, StoreData, UnitData
from tieline.area.model.level_price import Miss
from tieline.area.model.plant import Part
from tieline.area.model.track import State
from tieline.common.arrays import Floats
from tieline.study.errors import FieldError

if TYPE_CHECKING:
    from tieline.adapter.matrix import MatrixModel
    from tieline.area.explain.unit_limits import Rating


class PypsaSolver(Solver):
    """Where the built-in solver cannot stand in, PyPSA writes the model and HiGHS solves it.

    `Rules` checks the plans of both.
    """

    can_ignore_costs = True

    def __init__(self, area: Area) -> None:
        if not find_spec("pypsa"):
            raise FieldError("needs PyPSA: install tieline[pypsa]", "solver")
        self._read = NetworkFile.read(area)
        self._history = History(self._read, area)
        continued = self._history.with_real_budgets(self._history.with_cycles_closed())
        self._stated, courses = taken_out(continued, area, self._history)
        self._area = area
        self._file = with_reachable_set_points(self._stated, area, self._history)
        self.has_network = len(self._file.buses) > 1
        self.search_limit_s = self._file.time_limit_s
        self.time_limit_s = max(self.time_limit_s, self.search_limit_s)
        self._model: MatrixModel | None = None
        generators = self._file.generators
        self.decisions = [f"generators/{n}/status" for n, g in generators.items() if g.committable]
        prices = [price for g in generators.values() if (price := np.abs(g.marginal_cost).mean())]
        # Networks often give wind and sun a token cost, such as 0.01, to settle their order.
        least = min(1, max(prices, default=0) / 500)
        prices = [price for price in prices if price >= least]
        self.typical_price = float(np.median(prices or [1])) * area.period_hours
        self._allowances = Allowances(
            courses,
            level_limits(self._file, area, self._history),
            aims={},
        )

    def solve(self, request: Request) -> Solution | None:
        if self._model is None:
            from tieline.adapter.matrix import MatrixModel
            from tieline.adapter.pypsa.model import matrix_area

            area = matrix_area(
                self._area, self._file, self._history, self._allowances, self.typical_price
            )
            self._model = MatrixModel(area)
        if (solution := self._model.solve(request)) is None:
            return None
        plan = {**solution.plan, **without_needless_spill(self._file, solution.plan)}
        return replace(solution, plan={**plan, **self._history.counters(plan)})

    def conflict(self, first_period: int) -> str:
        return self._model.conflict(first_period) if self._model else ""

    def translation(self) -> PypsaTranslation:
        return PypsaTranslation(self._area, self._file, self._history, self._allowances)

    def network(self) -> Network:
        file, area = self._file, self._area
        buses = {tie: file.tie_bus[tie] for tie in area.ties}
        voltages = {file.buses[buses[tie]].v_nom for tie in buses.keys() - {*area.closed_ties}}
        if file.tie_v_nom is None and len(voltages) > 1:
            reason = "is needed for ties with a reactance, because the ties' buses differ in v_nom"
            raise FieldError(reason, "tie_v_nom")
        ohms = (file.tie_v_nom or max(voltages, default=1)) ** 2
        lines = {
            name: Line(
                line.bus0,
                line.bus1,
                ohms * per_unit,
                line.s_nom * line.s_max_pu,
                line.shift_radians() / per_unit,
            )
            for name, (line, per_unit) in file.branches().items()
        }
        return Network(lines, buses)

    def ratings(self) -> Iterator["Rating"]:
        for kind in "generators", "storage_units", "links":
            for name, item in getattr(self._stated, kind).items():
                taken_mw = np.maximum(-item.p_nom * item.p_min_pu, 0)
                yield f"{kind}/{name}", taken_mw, np.maximum(item.p_nom * item.p_max_pu, 0)

    def check_plannable(self) -> None:
        """Earlier releases wrote no carriers for a network without a budget."""
        file = self._read
        has_carriers = any(generator.carrier for generator in file.generators.values())
        for name, budget in () if has_carriers else file.global_constraints.items():
            if not any(file.counted(budget)):
                reason = "counts nothing, since no generator has a carrier: write the network again"
                raise FieldError(reason, "global_constraints", name)

    def check_follows_past(self) -> None:
        self._history.check_budgets_stated()

    def unit(self, name: str, first: int) -> Part[State]:
        return own_unit(self._read, self._area, self._history, name, first)

    def store(self, name: str, first: int) -> Part[float]:
        return own_store(self._read, self._area, self._history, name, first)

    def unit_data(self, name: str, first: int, since: int) -> Eras[UnitData]:
        return unit_data(self._read, name, first)

    def store_data(self, name: str, first: int, since: int) -> Eras[StoreData]:
        return store_data(self._read, self._area, name, first, since)

    def violations(self, dispatch: Dispatch) -> Iterable[str]:
        return self._rules(dispatch).violations()

    def cost(self, dispatch: Dispatch) -> float:
        return self._rules(dispatch).cost()

    def let_levels_give_way(self, typical_per_mwh: float | None) -> None:
        eased, aims = giving_way(self._stated, self._area, typical_per_mwh)
        if aims:
            self._file, limits = eased, level_limits(eased, self._area, self._history)
            self._allowances = replace(self._allowances, limits=limits, aims=aims)

    def has_levels(self) -> bool:
        return bool(self._allowances.aims)

    def ignore_levels(self) -> None:
        aims = {series: aim._replace(price=0) for series, aim in self._allowances.aims.items()}
        self._allowances = replace(self._allowances, aims=aims)

    def cap_series(self, most: Mapping[str, Floats]) -> None:
        generators = dict(self._file.generators)
        for name, generator in generators.items():
            if (mw := most.get(f"generators/{name}/p")) is not None and generator.p_nom:
                most_pu = np.minimum(generator.p_max_pu, mw / generator.p_nom)
                generators[name] = generator.model_copy(update={"p_max_pu": most_pu})
        self._file = self._file.model_copy(update={"generators": generators})

    def missed_levels(self, dispatch: Dispatch) -> dict[str, Miss]:
        return self._rules(dispatch).missed_levels()

    def is_miscounted(self, plan: Mapping[str, Floats]) -> bool:
        return self._history.is_miscounted(plan)

    def spills_needlessly(self, plan: Mapping[str, Floats]) -> bool:
        return bool(without_needless_spill(self._file, plan))

    def _rules(self, dispatch: Dispatch) -> Rules:
        history = self._history.as_seen_by(dispatch.plan)
        return Rules(self._area, self._file, history, self._allowances, dispatch)

    @classmethod
    def warm_up(cls) -> None:
        import_module("tieline.adapter.pypsa.model")
