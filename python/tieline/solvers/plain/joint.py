"""Every area's plain model in one programme, joined at the ties and with no shortfall."""

from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, replace

import numpy as np

from tieline.common.arrays import Bools, Floats, Ints
from tieline.common.power_flow import topologies
from tieline.solvers.builder import Builder
from tieline.solvers.money import money_unit, typical_price
from tieline.solvers.network import in_service, shifts_mw, spanning_tree
from tieline.solvers.plain.fleet import Fleet
from tieline.solvers.plain.search import Commitment, Effort, search
from tieline.solvers.plain.switching import Switching
from tieline.solvers.problem import AreaProblem
from tieline.solvers.program import Program
from tieline.solvers.relaxation import Fixings
from tieline.solvers.system import System


@dataclass(frozen=True)
class JointLimit:
    """An upper bound on a weighted sum of exports. Each series has a number for every period."""

    weights: Mapping[tuple[str, str], Floats]  # by area and tie
    most_mw: Floats


@dataclass(frozen=True)
class AreaDispatch:
    """One area's part of a joint solution. Tables are [item, period]."""

    exports_mw: Floats
    on: Floats
    output_mw: Floats
    reserve_mw: Floats
    renewable_mw: Floats
    relief_mw: Floats
    quantities: Floats


@dataclass(frozen=True)
class JointSolution:
    """An optimum of the joint relaxation."""

    cost: float
    areas: dict[str, AreaDispatch]

    @property
    def on(self) -> Floats:
        return np.vstack([area.on for area in self.areas.values()])


class JointModel:
    """Tables over units have one area's below another's, in the order of `problems`."""

    def __init__(
        self,
        problems: Mapping[str, AreaProblem],
        limits: Sequence[JointLimit] = (),
        with_market_flows: Collection[str] = (),
    ) -> None:
        builder = Builder()
        self._systems = {
            name: System(
                builder, each if name in with_market_flows else replace(each, market_flows=None)
            )
            for name, each in problems.items()
        }
        self._fleets = {name: Fleet(builder, system) for name, system in self._systems.items()}
        _join_ties(builder, list(self._systems.values()))
        self._angle_rows = _join_angles(builder, list(self._systems.values()))
        _add_limits(builder, self._systems, limits)
        self._switching = Switching.stack([fleet.switching for fleet in self._fleets.values()])
        self._directions = np.vstack([each.losses.is_outward for each in self._systems.values()])
        price = typical_price(unit for problem in problems.values() for unit in problem.units)
        self._program = Program(builder, money_unit(price), presolve=True)

    def nothing_fixed(self) -> Fixings:
        """Return fixings that leave every unit free."""
        return self._switching.nothing_fixed()

    def solve(self, fixings: Fixings, time_limit_s: float = np.inf) -> JointSolution:
        """Solve the relaxation, or raise InfeasibleError or TimeLimitError."""
        self._switching.fix(self._program, fixings)
        self._program.highs.clearSolver()  # after such changes, presolve beats the old basis
        optimum = self._program.solve(time_limit_s)
        areas = {name: self._read(name, optimum.values) for name in self._systems}
        return JointSolution(optimum.objective, areas)

    def commit(self, fixings: Fixings, effort: Effort, start: Bools | None = None) -> Commitment:
        """Search for the cheapest integral commitment, or raise InfeasibleError."""
        self._switching.fix(self._program, fixings)
        return search(self._program, self._switching, effort, start, self._directions)

    def dispatch(self, found: Commitment) -> JointSolution:
        """Return the schedule of a commitment, with the lossy ties' directions as it has them."""
        assert found.on is not None
        assert found.values is not None
        is_outward = found.values[self._directions].round()
        self._program.set_bounds(self._directions, is_outward, is_outward)
        solution = self.solve(found.on.astype(np.int8))
        self._program.set_bounds(self._directions, 0, 1)
        return solution

    def _read(self, area: str, values: Floats) -> AreaDispatch:
        system, fleet = self._systems[area], self._fleets[area]
        return AreaDispatch(
            exports_mw=values[system.exports],
            on=fleet.on_fractions(values),
            output_mw=fleet.output_mw(values),
            reserve_mw=fleet.reserve_mw(values),
            renewable_mw=system.renewable_mw(values),
            relief_mw=system.relief_mw(values),
            quantities=values[system.quantities],
        )


def _join_ties(builder: Builder, systems: list[System]) -> None:
    """What one end of a tie exports, the other imports."""
    ends: dict[str, list[Ints]] = defaultdict(list)
    for system in systems:
        for tie, exports in zip(system.problem.ties, system.exports, strict=True):
            ends[tie.name].append(exports)
    for one, other in ends.values():
        builder.add(builder.rows(len(one), 0, 0), np.array([one, other]))


def _add_limits(builder: Builder, systems: dict[str, System], limits: Sequence[JointLimit]) -> None:
    ends = {
        (area, tie.name): exports
        for area, system in systems.items()
        for tie, exports in zip(system.problem.ties, system.exports, strict=True)
    }
    for limit in limits:
        rows = builder.rows(len(limit.most_mw), -np.inf, limit.most_mw)
        for end, weights in limit.weights.items():
            builder.add(rows, ends[end], weights)


def _join_angles(builder: Builder, systems: list[System]) -> dict[str, Ints]:
    """Both ends of a tie with a reactance see the same angle at its midpoint. Return those rows."""
    rows: dict[str, Ints] = {}
    for system in systems:
        problem = system.problem
        if not any(tie.reactance for tie in problem.ties):
            continue
        first_bus = builder.variables(problem.periods, lower=-np.inf)  # its angle
        one = builder.variables(problem.periods, 1, 1)  # for the phase shifts
        shifted_mw = shifts_mw(problem.lines, problem.periods)
        cases = topologies(in_service(problem.lines, problem.periods))
        trees = [(spanning_tree(problem.lines, closed), alike) for closed, alike in cases]
        for tie, exports in zip(problem.ties, system.exports, strict=True):
            if not (periods := tie.conducts()).any():
                continue
            scale = (-1 if tie.name in rows else 1) / abs(tie.reactance)  # so that a row is in MW
            if tie.name not in rows:
                rows[tie.name] = builder.rows(int(periods.sum()), 0, 0)
            row = rows[tie.name]
            builder.add(row, first_bus[periods], scale)
            builder.add(row, exports[periods], -scale * tie.reactance / 2)
            if tie.shift_mw is not None:
                builder.add(row, one[periods], -scale * tie.reactance / 2 * tie.shift_mw[periods])
            for path_to, alike in trees:
                applies = np.isin(np.flatnonzero(periods), alike)
                for line, sign in path_to[tie.bus].items():
                    drop = applies * sign * problem.lines[line].reactance
                    builder.add(row, system.line_flows[line, periods], -scale * drop)
                    builder.add(row, one[periods], -scale * drop * shifted_mw[line, periods])
    return rows
