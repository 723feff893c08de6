"""An operator's solver, with arrays in and out and its answers checked for shape."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, replace
from functools import cached_property, partial

import numpy as np
from numpy.typing import ArrayLike

from tieline.area.engines.own.bid_curves import amount_due, bid_curves_for, breaches
from tieline.area.engines.own.held_exports import HeldExports
from tieline.area.engines.own.losses import Losses
from tieline.area.engines.own.market_flows import market_flow_sums
from tieline.area.engines.terms import TermsReader
from tieline.area.model.assemble import join_flows, join_series
from tieline.area.model.build import tie_end
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan
from tieline.common.arrays import Floats
from tieline.common.engine_error import EngineError
from tieline.common.solver_interface import Charge, Request, Solution, Solver
from tieline.common.time_limit import interrupted_if_hung
from tieline.solvers.relaxation import FREE, Fixings, Terms
from tieline.study import OwnFile
from tieline.study.errors import FieldError
from tieline.study.statements import shedding_among
from tieline.study.times import start_of

# How dear an area's last MW is taken to be. It bounds what the area pays to meet a target.
DEAREST_IN_TYPICAL_PRICES = 1000
INTEGER_TOLERANCE = 1e-4  # ten times what solvers allow by default
_DECIMALS = 11  # so that rounding breaks no row, although its coefficients may be in the millions


class NoSolutionError(Exception):
    """The solver says that the request has none."""


class FaultySolutionError(EngineError):
    """A solution does not answer its request. The text says how, for the solver's author."""


@dataclass(frozen=True)
class OwnAnswer:
    """A solution, in tables."""

    exports_mw: Floats  # [tie, period], and then any market flows
    on: Floats  # [decision, period]
    plan: dict[str, Floats]
    cost: float
    gap: float
    charges: Callable[[], Floats]  # what is due under the request's; most answers never need it
    timed_out: bool | None = None

    @cached_property
    def objective(self) -> float:
        return self.cost + float(self.charges())


class OwnModel:
    """One run's model of an area that brings its own solver."""

    def __init__(self, inputs: AreaInputs) -> None:
        self.inputs = inputs
        solver = inputs.own_solver()
        assert isinstance(solver, Solver), "this engine cannot be relaxed"
        self.solver, self._held = solver, HeldExports.of(inputs, solver)
        self.periods = inputs.brief.periods - inputs.brief.from_period
        self.ties = [tie_end(inputs, tie) for tie in inputs.brief.ties]
        self.losses = Losses(self.ties)
        self.first_limit_s = min(solver.time_limit_s, solver.search_limit_s)
        price = self.solver.typical_price
        self.market_flows = market_flow_sums(inputs)
        prices, flows = (price, DEAREST_IN_TYPICAL_PRICES * price), len(self.market_flows)
        self.terms = TermsReader(self.ties, self.periods, *prices, market_flows=flows)

    def nothing_fixed(self) -> Fixings:
        return np.full((len(self.solver.decisions), self.periods), FREE, np.int8)

    def curves(self, terms: Terms) -> list[Charge]:
        return bid_curves_for(self.ties, terms, self.market_flows)

    def solve(
        self,
        terms: Terms,
        fixings: Fixings,
        *,
        integral: bool = False,
        ignore_costs: bool = False,
        curves: list[Charge] | None = None,
        limit_s: float | None = None,
        start: OwnAnswer | None = None,
    ) -> OwnAnswer:
        """Any `curves` replace those of the terms."""
        decisions, ties = list(self.solver.decisions), [tie.name for tie in self.ties]
        fixed = [
            (decisions[row], period, int(fixings[row, period]))
            for row, period in np.argwhere(fixings != FREE).tolist()
        ]
        curves = curves or self.curves(terms)
        whole = integral and len(fixed) < fixings.size
        limit_s, warm_start = limit_s or self.first_limit_s, None
        if start:
            warm_start = self.losses.dispatch(
                dict(zip(ties, start.exports_mw, strict=False)), start.plan
            )
        charges = self.losses.charges(curves)
        request = Request(
            charges, fixed, whole, self.market_flows, ignore_costs, limit_s, warm_start
        )
        if (solution := self._within_caps(request)) is None:
            raise NoSolutionError("solve returned None")
        has_gap = solution.gap < np.inf or solution.timed_out
        if not (np.isfinite(solution.cost) and solution.gap >= 0 and has_gap):
            raise FaultySolutionError("cost and gap must be finite, and gap not negative")
        drawn_mw = table_of("exports_mw", solution.exports_mw, ties, self.periods)
        on = table_of("plan", solution.plan, decisions, self.periods)
        by_tie, plan = dict(zip(ties, drawn_mw, strict=True)), self._series(solution)
        for name, weights in self.market_flows.items():
            lines_mw = table_of("plan", plan, list(weights.series), self.periods)
            by_tie[name] = np.dot(list(weights.series.values()), lines_mw)
            by_tie[name] += sum(weight * by_tie[tie] for tie, weight in weights.exports.items())
        for breach in breaches(charges, by_tie):
            raise FaultySolutionError(f"{breach}, so not every charge is obeyed")
        by_tie |= zip(ties, self.losses.exports_mw(drawn_mw), strict=True)
        self._check_decisions(on, fixings, integral=integral)
        return OwnAnswer(
            exports_mw=np.reshape(list(by_tie.values()), self.terms.shape),
            on=np.where(fixings != FREE, fixings, on.round() if integral else on),
            plan=plan,
            cost=float(solution.cost),
            charges=partial(amount_due, curves, by_tie),
            gap=float(solution.gap),
            timed_out=stated_ending(self.inputs, timed_out=solution.timed_out),
        )

    def _within_caps(self, request: Request) -> Solution | None:
        held, ties = self._held, [tie.name for tie in self.ties]

        def solved(more: list[Charge]) -> Solution | None:
            with interrupted_if_hung(max(self.solver.time_limit_s, request.time_limit_s)):
                return self.solver.solve(replace(request, charges=[*request.charges, *more]))

        if held is None or not ties:
            return solved([])
        most_mw = held.unlimited_mw.copy()  # Every request of a run must have the same charges.
        if (found := solved(held.charges(ties, most_mw))) is None or request.ignore_costs:
            return found

        def again(last: Solution, less_mw: Floats) -> Solution | None:
            net_mw = table_of("exports_mw", last.exports_mw, ties, self.periods).sum(axis=0)
            np.copyto(most_mw, net_mw - less_mw, where=less_mw > 0)
            return solved(held.charges(ties, most_mw))

        return held.least_shedding(found, self._series, again)

    def _series(self, solution: Solution) -> dict[str, Floats]:
        rows = table_of("plan", solution.plan, list(solution.plan), self.periods)
        return dict(zip(solution.plan, rows, strict=True))

    def plan(self, answer: OwnAnswer) -> Plan:
        series = answer.plan | dict(zip(self.solver.decisions, answer.on.round(), strict=True))
        return plan_of_series(self.inputs, answer.exports_mw[: len(self.ties)], series)

    def _check_decisions(self, on: Floats, fixings: Fixings, *, integral: bool) -> None:
        for rule, allowed in {
            "which is not what `fixed` says": np.where(fixings == FREE, on, fixings),
            "though a decision lies between 0 and 1": on.clip(0, 1),
            "though `whole` asks for 0 or 1": on.round() if integral else on,
        }.items():
            for row, period in np.argwhere(np.abs(on - allowed) > INTEGER_TOLERANCE):
                name, value = self.solver.decisions[row], on[row, period] + 0.0
                raise FaultySolutionError(f"{name} is {value:.4g} in open period {period}, {rule}")


def stated_ending(inputs: AreaInputs, *, timed_out: bool | None) -> bool | None:
    """The area's file may speak for an engine that does not say how its search ended."""
    return False if timed_out is None and inputs.content.always_finishes else timed_out


def plan_of_series(inputs: AreaInputs, exports_mw: Floats, series: Mapping[str, Floats]) -> Plan:
    """Join the base plan's past, bit for bit, to exports and series over the open periods."""
    return Plan(
        area=inputs.name,
        flows_mw=join_flows(inputs, exports_mw),
        thermal={},
        renewable_mw={},
        series=join_series(inputs.brief, inputs.past.series, series, _DECIMALS),
        start=start_of(inputs.brief),
        initial=inputs.initial,
        typical_per_mwh=inputs.past.typical_per_mwh,
        shedding=_shedding(inputs, series),
    )


def _shedding(inputs: AreaInputs, series: Mapping[str, Floats]) -> dict[str, float] | None:
    assert isinstance(inputs.content, OwnFile)
    try:
        return shedding_among(inputs.content.document, series)
    except FieldError as error:
        raise FaultySolutionError(
            f"plan lacks {error.path[-1]!r}, which is in `shedding`"
        ) from None


def table_of(field: str, series: Mapping[str, ArrayLike], names: list[str], periods: int) -> Floats:
    """The named series of an engine's answer as rows, or raise FaultySolutionError."""
    table = np.empty((len(names), periods))
    for row, name in zip(table, names, strict=True):
        if not isinstance(name, str):  # JSON would rename it, and could give two series one name.
            raise FaultySolutionError(f"{field} has the name {name!r}, which must be a string")
        if name not in series:
            raise FaultySolutionError(f"{field} lacks {name!r}")
        try:
            values = np.asarray(series[name], dtype=float)
        except (TypeError, ValueError):
            raise FaultySolutionError(f"{field}[{name!r}] is not a list of numbers") from None
        if values.shape != row.shape or not np.isfinite(values).all():
            raise FaultySolutionError(
                f"{field}[{name!r}] must have a finite number for each of the "
                f"{periods} open periods, and has {np.isfinite(values).sum()}"
            )
        row[:] = values
    return table
