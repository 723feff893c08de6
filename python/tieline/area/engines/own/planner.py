"""An operator's engine that only takes bids, with its answers checked for shape and limits."""

from collections.abc import Sequence

import numpy as np

from tieline.area.engines.own.model import (
    DEAREST_IN_TYPICAL_PRICES,
    FaultySolutionError,
    NoSolutionError,
    plan_of_series,
    table_of,
)
from tieline.area.engines.planner import Bids, Planner, WholePlan
from tieline.area.engines.terms import TermsReader
from tieline.area.model.build import tie_end
from tieline.area.model.inputs import AreaInputs
from tieline.area.validator.findings import TOLERANCE_MW
from tieline.common.arrays import Floats
from tieline.common.solver_interface import Solver
from tieline.solvers.problem import TieEnd

_LONGEST_CALL_S = 600.0  # an engine is always given a finite time limit


def planner_for(inputs: AreaInputs) -> Planner | None:
    """Return the area's engine if it only takes bids, or None if it can be relaxed."""
    if inputs.own and not isinstance(inputs.own_solver(), Solver):
        return OwnPlanner(inputs)
    return None


class OwnPlanner:
    """One run's link to the engine that an area's file names."""

    def __init__(self, inputs: AreaInputs) -> None:
        self._inputs, self._engine = inputs, inputs.own_solver()
        self._periods = inputs.brief.periods - inputs.brief.from_period
        self.ties: Sequence[TieEnd] = [tie_end(inputs, tie) for tie in inputs.brief.ties]
        price, self.has_network = self._engine.typical_price, self._engine.has_network
        self.terms = TermsReader(self.ties, self._periods, price, DEAREST_IN_TYPICAL_PRICES * price)

    def plan(self, bids: Bids, time_limit_s: float) -> WholePlan:
        result = self._engine.plan(bids.call(self.ties, min(time_limit_s, _LONGEST_CALL_S)))
        if result is None:
            raise NoSolutionError("the engine finds no plan within the bids' limits")
        ties, periods, prices = [tie.name for tie in self.ties], self._periods, None
        exports_mw = table_of("exports_mw", result.exports_mw, ties, periods)
        self._check_limits(bids, exports_mw)
        rows = table_of("plan", result.plan, list(result.plan), periods)
        if result.prices is not None:
            prices = table_of("prices", result.prices, ties, periods)
        if result.bound is not None and not np.isfinite(result.bound):
            raise FaultySolutionError("bound must be a finite number, or be left out")
        plan = plan_of_series(self._inputs, exports_mw, dict(zip(result.plan, rows, strict=True)))
        return WholePlan(plan, exports_mw, prices, result.bound)

    def _check_limits(self, bids: Bids, exports_mw: Floats) -> None:
        excess_mw = np.maximum(
            bids.edges_mw[..., 0] - exports_mw, exports_mw - bids.edges_mw[..., -1]
        )
        for row, period in np.argwhere(excess_mw > TOLERANCE_MW):
            raise FaultySolutionError(
                f"tie {self.ties[row].name} exceeds its bid's limit by "
                f"{excess_mw[row, period]:,.3f} MW in open period {period}"
            )
