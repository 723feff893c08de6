"""An operator's engine that only takes bids, with its answers checked for shape and limits."""

from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from dataclasses import replace
from functools import partial

import numpy as np

from tieline.area.engines.alternatives import alternatives_of, alternatives_of_own
from tieline.area.engines.own.held_exports import HeldExports
from tieline.area.engines.own.losses import Losses
from tieline.area.engines.own.model import (
    DEAREST_IN_TYPICAL_PRICES,
    INTEGER_TOLERANCE,
    FaultySolutionError,
    NoSolutionError,
    plan_of_series,
    stated_ending,
    table_of,
)
from tieline.area.engines.own.pglib_view import PglibView
from tieline.area.engines.planner import Bids, Planner, WholePlan
from tieline.area.engines.search_settings import DEFAULT_SETTINGS
from tieline.area.engines.terms import TermsReader
from tieline.area.model.build import build_problem, tie_end
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan
from tieline.area.validator.findings import TOLERANCE_MW
from tieline.common.arrays import Floats
from tieline.common.solver_interface import Dispatch, OutOfTimeError, Solver
from tieline.common.time_limit import interrupted_if_hung
from tieline.external.engine import ProgramEngine
from tieline.solvers.problem import TieEnd


def planner_for(inputs: AreaInputs) -> Planner | None:
    """Return the area's engine if it only takes bids, or None if it can be relaxed."""
    if not inputs.own:
        return OwnPlanner(inputs) if inputs.program else None
    engine = inputs.own_solver()
    return None if isinstance(engine, Solver) and engine.can_relax else OwnPlanner(inputs)


class OwnPlanner:
    """One run's link to the engine that an area's file names, or to the worker's program."""

    def __init__(self, inputs: AreaInputs) -> None:
        self._inputs = inputs
        self._to_plan: Callable[[Floats, Mapping[str, Floats]], Plan]
        if inputs.own:
            self._engine = inputs.own_solver()
            self._to_plan = partial(plan_of_series, inputs)
            self._overcharge = 0.0
            self.alternatives = alternatives_of_own(self._engine, inputs.brief)
        else:
            view = PglibView(inputs)
            self._engine, self._to_plan = ProgramEngine(view.area(), inputs.program), view.plan
            self._overcharge = view.overcharge()
            self.alternatives = alternatives_of(build_problem(inputs), DEFAULT_SETTINGS)
        self._held = HeldExports.of(inputs, self._engine)
        self._periods = inputs.brief.periods - inputs.brief.from_period
        self.ties: Sequence[TieEnd] = [tie_end(inputs, tie) for tie in inputs.brief.ties]
        price, self.has_network = self._engine.typical_price, self._engine.has_network
        self.typical_price = price
        self.first_limit_s = min(self._engine.time_limit_s, self._engine.search_limit_s)
        self.terms = TermsReader(self.ties, self._periods, price, DEAREST_IN_TYPICAL_PRICES * price)

    def plan(self, bids: Bids, time_limit_s: float, start: WholePlan | None = None) -> WholePlan:
        return self._call(bids, time_limit_s, start, may_redispatch=False)

    def redispatch(self, bids: Bids, time_limit_s: float, start: WholePlan) -> WholePlan:
        found = self._call(bids, time_limit_s, start, may_redispatch=True)
        return replace(found, bound=None) if found.redispatched else found

    def _call(
        self, bids: Bids, time_limit_s: float, start: WholePlan | None, *, may_redispatch: bool
    ) -> WholePlan:
        found = self._ask(bids, time_limit_s, start, may_redispatch=may_redispatch)
        if (held := self._held) is None:
            return found

        def again(last: WholePlan, less_mw: Floats) -> WholePlan | None:
            nonlocal bids
            if (fewer := held.bids(bids, last.exports_mw, less_mw)) is None:
                return None
            with suppress(NoSolutionError, OutOfTimeError):
                plan = self._ask(bids := fewer, time_limit_s, None, may_redispatch=False)
                return replace(plan, prices=None, bound=None, own_bound=None)  # of other bids
            return None

        return held.least_shedding(found, lambda p: p.dispatch.plan if p.dispatch else {}, again)

    def _ask(
        self, bids: Bids, time_limit_s: float, start: WholePlan | None, *, may_redispatch: bool
    ) -> WholePlan:
        limit_s = time_limit_s if time_limit_s < np.inf else self.first_limit_s
        losses, earlier = Losses(self.ties), start.dispatch if start else None
        on_draws, underpaid = losses.bids(bids)
        warm_start = earlier and losses.dispatch(earlier.exports_mw, earlier.plan)
        call = on_draws.call(self.ties, limit_s, warm_start)
        with interrupted_if_hung(max(self._engine.time_limit_s, limit_s)):
            result = self._engine.plan(replace(call, may_redispatch=may_redispatch))
        if result is None:
            raise NoSolutionError("the engine finds no plan within the bids' limits")
        ties, periods, prices = [tie.name for tie in self.ties], self._periods, None
        exports_mw = losses.exports_mw(table_of("exports_mw", result.exports_mw, ties, periods))
        self._check_limits(bids, exports_mw)
        rows = table_of("plan", result.plan, list(result.plan), periods)
        if result.prices is not None:
            prices = table_of("prices", result.prices, ties, periods)
            prices = losses.end_prices(prices, exports_mw, bids)
        if result.bound is not None and not np.isfinite(result.bound):
            raise FaultySolutionError("bound must be a finite number, or be left out")
        series = dict(zip(result.plan, rows, strict=True))
        for name in series.keys() & {*self._engine.decisions}:  # The validator wants them exact.
            whole = series[name].round()
            near = np.abs(series[name] - whole) <= INTEGER_TOLERANCE
            series[name] = np.where(near, whole, series[name])
        # NumPy's other numbers, such as float32, would spread to whatever is sent.
        own_bound, gap = (x if x is None else float(x) for x in (result.bound, result.relative_gap))
        bound = None
        if own_bound is not None and self._overcharge < np.inf:
            bound = own_bound - self._overcharge - underpaid
        return WholePlan(
            self._to_plan(exports_mw, series),
            exports_mw,
            prices,
            bound,
            timed_out=stated_ending(self._inputs, timed_out=result.timed_out),
            own_bound=own_bound,
            relative_gap=gap,
            dispatch=Dispatch(dict(zip(ties, exports_mw, strict=True)), series),
            redispatched=may_redispatch and bool(result.redispatched),
        )

    def _check_limits(self, bids: Bids, exports_mw: Floats) -> None:
        excess_mw = np.maximum(
            bids.edges_mw[..., 0] - exports_mw, exports_mw - bids.edges_mw[..., -1]
        )
        for row, period in np.argwhere(excess_mw > TOLERANCE_MW):
            raise FaultySolutionError(
                f"tie {self.ties[row].name} exceeds its bid's limit by "
                f"{excess_mw[row, period]:,.3f} MW in open period {period}"
            )
