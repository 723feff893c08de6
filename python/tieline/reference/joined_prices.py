"""Checks prices where ties have reactances, against a central dispatch with the published units.

A bus's price must lie between what a MW less of demand there saves and what a MW more costs.
"""

from collections.abc import Collection, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import replace

import numpy as np

from tieline.area.engines.translated_engine import translated_problem
from tieline.area.model.build import build_problem
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan
from tieline.area.model.translation import Translates, Translation, UntranslatableError
from tieline.area.validator import Violation
from tieline.area.validator.physical import market_flows_mw
from tieline.common.arrays import Bools, Floats
from tieline.reference.central.solve import joint_limits
from tieline.solvers.losses import directions_of
from tieline.solvers.money import typical_price
from tieline.solvers.plain.joint import JointLimit, JointModel
from tieline.solvers.problem import AreaProblem
from tieline.solvers.program import InfeasibleError, Optimum, as_highs_indices
from tieline.solvers.relaxation import Fixings
from tieline.study import Result, Study
from tieline.study.meshed import reactance_ties

STEP_MW, TOLERANCE = 1.0, 0.05
LEAST_PRICE_SHARE = 0.2  # of the typical price. A smaller one has that one's tolerance.
# A schedule keeps Kirchhoff's laws only within a tolerance, so its units may need a little too.
_MOST_SLACK_MW, _SLACK_IN_PRICES = 0.1, 1e6
_ROOM_MW, _BURNT_MW = 1e-3, 1e-5

Plans = Mapping[str, tuple[AreaInputs, Plan]]


class CentralDispatch(JointModel):
    """Prices are for a MW in one open period."""

    def __init__(
        self,
        problems: Mapping[str, AreaProblem],
        limits: Sequence[JointLimit],
        on: Fixings,
        exports_mw: Mapping[str, Floats],
        frozen_mw: Mapping[str, Floats] | None = None,
    ) -> None:
        """Where it would pay to burn energy in ties with losses, they keep these directions.
        `frozen_mw` has the frozen areas' market flows, of which there may be none."""
        frozen_mw = frozen_mw or {}
        super().__init__(problems, limits, frozen_mw)
        self._frozen_ties = {tie.name for area in frozen_mw for tie in problems[area].ties}
        for area, mw in frozen_mw.items():
            if (variables := self._systems[area].market_flows).size:
                self._program.set_bounds(variables, mw - _ROOM_MW, mw + _ROOM_MW)
        self.problems = problems
        units = (unit for problem in problems.values() for unit in problem.units)
        self.least_price = LEAST_PRICE_SHARE * (typical_price(units) or 1.0)
        self._switching.fix(self._program, on)
        self._slack_mw = np.zeros(on.shape[1])
        directions = {area: np.zeros_like(mw) for area, mw in exports_mw.items()}
        self.optimum = self._solve()
        while burning := dict(self._burning()):
            for area, burns in burning.items():
                directions[area][burns] = directions_of(exports_mw[area][burns])
                self._systems[area].losses.direct(self._program, directions[area])
            self.optimum = self._solve()

    @classmethod
    def of(cls, study: Study, plans: Plans, frozen: Collection[str] = ()) -> "CentralDispatch":
        """The frozen areas keep their flows and their market flows, as they did in the run.

        Raise UntranslatableError if an area's model is only its own solver's.
        """
        parts = {area: _committed(*plans[area]) for area in study.areas}
        first = next(iter(plans.values()))[0].brief.from_period
        problems = {area: problem for area, (problem, _) in parts.items()}
        for area in frozen:
            ends = [plans[each][1] for each in frozen]
            problems[area] = _at_planned_flows(problems[area], *plans[area], ends)
        on = np.vstack([on for _, on in parts.values()])
        exports_mw = {area: _exports_mw(i, plan.flows_mw) for area, (i, plan) in plans.items()}
        frozen_mw = {area: market_flows_mw(*plans[area]) for area in frozen}
        return cls(problems, joint_limits(study, first), on, exports_mw, frozen_mw)

    def price_range(self, area: str, bus: int, period: int) -> tuple[float, float]:
        """What a MW less saves, and what a MW more costs. One that cannot be served is infinite."""
        row = self._systems[area].balances[bus, period : period + 1]
        _, lower, upper, _ = self._program.highs.getRow(int(row[0]))
        ends = []
        for mw in -STEP_MW, STEP_MW:
            self._program.set_row_bounds(row, lower + mw, upper + mw)
            try:
                ends.append((self._program.solve().objective - self.optimum.objective) / mw)
            except InfeasibleError:
                ends.append(mw * np.inf)
        self._program.set_row_bounds(row, lower, upper)
        return ends[0], ends[1]

    def fault(
        self, area: str, bus: int, period: int, price: float, factors: Sequence[float] = (1,)
    ) -> str | None:
        """Say how a price is wrong. It may be that of the bus times any of the factors."""
        if self._slack_mw[period] > _MOST_SLACK_MW:
            return "is stated, but no dispatch of these units obeys Kirchhoff's laws exactly"

        def side(*ends: float) -> str | None:
            low, high = np.sort(np.outer(ends, factors), axis=None)[[0, -1]].tolist()
            if price < low - TOLERANCE * max(abs(low), self.least_price):
                return "below"
            return "above" if price > high + TOLERANCE * max(abs(high), self.least_price) else None

        # The dual lies in the range, and so spares most prices two solves.
        dual = float(self.optimum.duals[self._systems[area].balances[bus, period]])
        wrong = side(dual) and side(*self.price_range(area, bus, period))
        return wrong and f"is {wrong} the cost of more demand there in the joined network"

    def _solve(self) -> Optimum:
        try:
            return self._program.solve()
        except InfeasibleError:
            self._slack_mw += self._ease(_SLACK_IN_PRICES * self.least_price)
            return self._program.solve()

    def _burning(self) -> Iterator[tuple[str, Bools]]:
        for area, system in self._systems.items():
            burnt_mw = system.losses.burnt_mw(self.optimum.values)
            if burnt_mw is not None and (burns := burnt_mw > _BURNT_MW).any():
                yield area, burns

    def _ease(self, price: float) -> Floats:
        """Give the ties' buses the least slack that leaves a solution, and return it by period.
        Frozen ties may form a loop that no dispatch closes, so their angles have some too."""
        at_ties = [
            system.balances[[tie.bus for tie in system.problem.ties if tie.reactance]]
            for system in self._systems.values()
        ]
        buses = np.unique(np.vstack(at_ties), axis=0)
        frozen = (each for tie, each in self._angle_rows.items() if tie in self._frozen_ties)
        rows = np.concatenate([buses.ravel(), *frozen])
        highs, count = self._program.highs, 2 * rows.size
        slacks = (highs.getNumCol() + np.arange(count)).reshape(2, *rows.shape)
        zeros, signs = np.zeros(count), np.repeat([1.0, -1.0], rows.size)
        places = as_highs_indices(np.arange(count)), as_highs_indices(np.array([rows, rows]))
        highs.addCols(count, zeros, zeros, zeros + np.inf, count, *places, signs)
        self._program.set_costs(slacks, price)
        slack_mw = self._program.solve().values[slacks]
        self._program.set_costs(slacks, 0)
        self._program.set_bounds(slacks, 0, np.where(slack_mw > 0, slack_mw + _ROOM_MW, 0))
        return np.asarray(slack_mw[:, : buses.size].reshape(-1, buses.shape[1]).sum(axis=0))


def wrong_joined_prices(
    study: Study, plans: Plans, result: Result, unjudged: list[str]
) -> Iterator[Violation]:
    """Judge the areas that have a tie with a reactance. That takes every area's model and plan,
    and a central dispatch, without which they are added to `unjudged`."""
    joined = {area: inputs for area, (inputs, _) in plans.items() if is_joined(inputs)}
    central = None
    if joined and plans.keys() == study.areas.keys():
        with suppress(UntranslatableError, InfeasibleError):
            central = CentralDispatch.of(study, plans, {*result.held, *result.absent})
    if central is None:
        unjudged += joined
        return
    for area, inputs in joined.items():
        first, hours = inputs.brief.from_period, inputs.brief.period_ms / 3_600_000
        for tie, end in zip(inputs.brief.ties, central.problems[area].ties, strict=True):
            side = "from" if tie.from_area == area else "to"
            per_mwh = np.array((result.end_prices or {}).get(tie.name, {}).get(side, ()), float)
            # A price is for a MW at the tie's middle, and the central flow may go either way.
            factors = 1 - end.loss_share, 1 + end.loss_share
            for period in (first + np.flatnonzero(~np.isnan(per_mwh[first:]))).tolist():
                price = float(per_mwh[period])
                if fault := central.fault(area, end.bus, period - first, hours * price, factors):
                    message = f"{price:,.6g}, the price of {area}, {fault}"
                    yield Violation("price", f"end_prices/{tie.name}", period, message)


def is_joined(inputs: AreaInputs) -> bool:
    return bool(reactance_ties(inputs.brief))


def _exports_mw(inputs: AreaInputs, flows_mw: Mapping[str, Floats]) -> Floats:
    brief = inputs.brief
    rows = [
        (1.0 if tie.from_area == inputs.name else -1.0) * flows_mw[tie.name] for tie in brief.ties
    ]
    return np.reshape(rows, (-1, brief.periods))[:, brief.from_period :]


def _at_planned_flows(
    problem: AreaProblem, inputs: AreaInputs, plan: Plan, frozen: Sequence[Plan]
) -> AreaProblem:
    """Where both ends of a tie are frozen, it lies between their flows, which may differ."""
    ends_mw = np.array([_exports_mw(inputs, {**plan.flows_mw, **p.flows_mw}) for p in frozen])
    ties = []
    for end, *range_mw in zip(problem.ties, ends_mw.min(axis=0), ends_mw.max(axis=0), strict=True):
        # A tie whose limits are both 0 is open.
        is_open = (end.minimum_mw == 0) & (end.maximum_mw == 0)
        low_mw, high_mw = np.where(is_open, 0, np.add(range_mw, [[-_ROOM_MW], [_ROOM_MW]]))
        ties.append(replace(end, minimum_mw=low_mw, maximum_mw=high_mw))
    return replace(problem, ties=tuple(ties))


def _committed(inputs: AreaInputs, plan: Plan) -> tuple[AreaProblem, Fixings]:
    if not inputs.own:
        problem = build_problem(inputs)
        rows = [1.0 * plan.thermal[unit.name].on for unit in problem.units]
    elif isinstance(own := inputs.own_solver(), Translates):
        problem = _in_the_ties_unit(inputs, own.translation())
        rows = [plan.series[name] for name in own.decisions]
    else:
        raise UntranslatableError
    on = np.reshape([row[-problem.periods :] for row in rows], (len(rows), problem.periods))
    return problem, (on > 0.5).astype(np.int8)


def _in_the_ties_unit(inputs: AreaInputs, translation: Translation) -> AreaProblem:
    """A translation's reactances are on a scale of its own, and the stated network's are not."""
    problem = translated_problem(inputs, translation)
    if not (inputs.mesh and inputs.network):
        return problem
    stated = inputs.network.lines
    lines = (
        replace(line, reactance=stated[name].reactance) if name in stated else line
        for name, line in zip(translation.lines, problem.lines, strict=True)
    )
    return replace(problem, lines=tuple(lines))
