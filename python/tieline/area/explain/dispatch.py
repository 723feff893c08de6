"""A plan's prices, marginal units and binding lines, by their names in the area's file."""

from collections.abc import Iterator, Sequence
from dataclasses import replace

import numpy as np

from tieline.area.explain.duals import duals_of, joint_duals_of, slopes
from tieline.area.explain.facts import Binding, Explanation, Marginal, figure
from tieline.area.explain.published import Published
from tieline.common.arrays import Bools
from tieline.solvers.problem import AreaProblem, Need
from tieline.study.meshed import meshed_ties, reactance_ties

_NOISE_MW = 1e-3
_END_PRICE_TOLERANCE = 0.01
_NONE_MARGINAL = (
    "No unit's cost equals its bus's price. The price comes from a neighbour, or from ramps that "
    "link this period to others."
)
_LOOP_FLOWS = (
    "These are prices in the joined network. They include what a MW at each bus does to the flows "
    "on the ties and in other areas."
)
_UNKNOWN = "The run did not find this period's prices in the joined network."


class Dispatch:
    """For an area that the built-in model can express. Periods count from the first open one."""

    def __init__(
        self,
        published: Published,
        problem: AreaProblem,
        on: Bools,
        buses: Sequence[str],
        lines: Sequence[str],
    ) -> None:
        """An area without a network has no name for its bus."""
        self._published, self._problem, self._on = published, problem, on
        self._buses, self._lines = buses, lines
        self._first = first = published.inputs.brief.from_period
        borders = [published.borders[tie.name] for tie in problem.ties]
        flows_mw, shape = published.plan.flows_mw, (len(borders), problem.periods)
        exports_mw = np.reshape([b.sign * flows_mw[b.tie.name][first:] for b in borders], shape)
        per_mwh = np.reshape([border.marginal_per_mwh[first:] for border in borders], shape)
        self._end_prices = published.period_hours * per_mwh
        self._is_joined = bool(reactance_ties(published.brief))
        self._is_known = np.asarray(np.isfinite(per_mwh).all(axis=0) | (not self._is_joined))
        if not self._is_joined:
            self._duals = duals_of(problem, on, exports_mw, self._end_prices)
        elif not meshed_ties(published.brief):
            self._duals = joint_duals_of(problem, on, exports_mw, self._end_prices)
        elif (multipliers := published.joint_multipliers) is not None:
            self._duals = joint_duals_of(problem, on, exports_mw, -multipliers)
        else:
            self._is_known[:] = False
            return
        self._marginal: list[list[Marginal]] = [[] for _ in range(problem.periods)]
        for t, marginal in (*self._units(), *self._renewables(), *self._others(), *self._shed()):
            if marginal not in self._marginal[t][-1:]:  # A store may both charge and discharge.
                self._marginal[t].append(marginal)

    def explain(self, so_far: Explanation) -> Explanation:
        if not self._is_known[t := so_far.period - self._first]:
            return replace(so_far, notes=[_UNKNOWN])
        duals = self._duals
        prices = map(self._per_mwh, duals.buses[:, t].tolist())
        return replace(
            so_far,
            price=self._per_mwh(duals.demand[t]),
            reserve_price=self._per_mwh(duals.reserve[t]),
            bus_prices=dict(zip(self._buses, prices, strict=False)),
            marginal=self._marginal[t],
            binding=list(self._binding(t)),
            notes=list(self._notes(t)),
        )

    def _notes(self, t: int) -> Iterator[str]:
        if not self._marginal[t]:
            yield _NONE_MARGINAL
        if self._is_joined:
            yield _LOOP_FLOWS
        ties, stated = self._problem.ties, self._end_prices[:, t]
        at_buses = self._duals.buses[[tie.bus for tie in ties], t]
        at_middles = self._duals.solution.marginal_cost[: len(ties), t]
        costs = np.where([tie.reactance != 0 for tie in ties], at_buses, at_middles)
        allowed = _END_PRICE_TOLERANCE * np.abs(stated) + self._duals.noise / _END_PRICE_TOLERANCE
        for n in np.flatnonzero(np.abs(costs - stated) > allowed):
            tie, cost = self._problem.ties[n].name, self._per_mwh(costs[n])
            yield f"These prices give {cost:,.6g} at {tie}, which is not its published end price."

    def _binding(self, t: int) -> Iterator[Binding]:
        rows, prices = self._duals.lines, self._duals.shadow_prices
        for n in sorted(np.flatnonzero(rows.period == t), key=lambda n: -prices[n]):
            (name, *ends), is_intact = self._branch(rows.line[n]), rows.lost[n] == rows.line[n]
            from_bus, to_bus = ends[:: rows.sign[n]]
            yield Binding(
                name,
                "line" if is_intact else "contingency",
                figure(rows.limit_mw[n]),
                self._per_mwh(prices[n]),
                from_bus,
                to_bus,
                None if is_intact else self._branch(rows.lost[n])[0],
            )

    def _branch(self, index: int) -> tuple[str, str, str]:
        """Its name and its ends. After the lines come the ties, which end at the neighbour."""
        lines, border = self._problem.lines, self._problem.border
        if index < len(lines):
            line = lines[index]
            return self._lines[index], self._buses[line.from_bus], self._buses[line.to_bus]
        assert border
        tie = self._problem.ties[border.ties[index - len(lines)]]
        return tie.name, self._buses[tie.bus], self._published.borders[tie.name].neighbour

    def _units(self) -> Iterator[tuple[int, Marginal]]:
        duals, solution = self._duals, self._duals.solution
        for n, unit in enumerate(self._problem.units):
            above_mw, ends_mw = solution.output_mw[n] - unit.minimum_mw, unit.curve_mw[:, None]
            touched = (ends_mw[:-1] - _NOISE_MW <= above_mw) & (above_mw <= ends_mw[1:] + _NOISE_MW)
            factor = np.ones(len(above_mw)) if unit.cost_factor is None else unit.cost_factor
            costs = np.where(touched & self._on[n], np.outer(slopes(unit), factor), np.nan)
            holds_reserve = (solution.reserve_mw[n] > _NOISE_MW) & (duals.reserve > 2 * duals.noise)
            forgone = {"thermal": 0, "reserve": np.where(holds_reserve, duals.reserve, np.nan)}
            for kind, lost in forgone.items():
                matches = np.abs(costs + np.asarray(lost) - duals.buses[unit.bus]) <= duals.noise
                for t in np.flatnonzero(matches.any(axis=0)).tolist():
                    cost = costs[matches[:, t].argmax(), t]
                    yield t, self._describe(unit.name, kind, unit.bus, t, cost)

    def _renewables(self) -> Iterator[tuple[int, Marginal]]:
        for farm in self._problem.renewables:
            has_range = farm.maximum_mw - farm.minimum_mw > _NOISE_MW
            for t in np.flatnonzero(has_range & (self._duals.buses[farm.bus] == 0)).tolist():
                marginal = self._describe(farm.name, "renewable", farm.bus, t, 0)
                if (marginal.mw or 0) < farm.maximum_mw[t] - _NOISE_MW:
                    yield t, marginal

    def _others(self) -> Iterator[tuple[int, Marginal]]:
        """Whatever a rule ties to other quantities takes its worth from those."""
        duals, values = self._duals, iter(self._duals.solution.quantities)
        for component in self._problem.components:
            is_store = component.name in self._published.plan.storage
            tied = {key for rule in component.rules if len(rule.now) > 1 for key in rule.now}
            for (key, each), value in zip(component.quantities.items(), values, strict=False):
                moves = (each.minimum + _NOISE_MW < value) & (value < each.maximum - _NOISE_MW)
                for t in np.flatnonzero(moves & bool(each.supply_mw)).tolist():
                    cost = np.broadcast_to(each.price, len(value))[t] / each.supply_mw
                    if is_store:
                        yield t, self._describe(component.name, "store", each.bus, t, None)
                    elif key in tied:
                        yield t, self._describe(key, "component", each.bus, t, None)
                    elif abs(cost - duals.buses[each.bus, t]) <= duals.noise:
                        name = key.removeprefix("generators/").removesuffix("/p")
                        yield t, self._describe(name, "thermal", each.bus, t, cost)

    def _shed(self) -> Iterator[tuple[int, Marginal]]:
        for relief in (each for each in self._problem.reliefs if each.need == Need.DEMAND):
            sets_price = np.abs(self._duals.demand - relief.price) <= self._duals.noise
            for t in np.flatnonzero(sets_price).tolist():
                yield t, self._describe(relief.name, "shedding", None, t, relief.price)

    def _describe(
        self, name: str, kind: str, bus: int | None, t: int, cost: float | None
    ) -> Marginal:
        """The MW are the plan's own, since units of equal cost can share a load in many ways."""
        plan = self._published.plan
        if plan.series:
            mw = plan.series.get(name if kind == "component" else f"generators/{name}/p")
        elif kind in ("renewable", "shedding"):
            mw = (plan.renewable_mw if kind == "renewable" else plan.shortage_mw).get(name)
        else:
            mw = (plan.storage[name] if kind == "store" else plan.thermal[name]).output_mw
        return Marginal(
            name,
            kind,
            self._buses[bus] if self._buses and bus is not None else None,
            None if mw is None else figure(mw[self._first + t]),
            None if cost is None else self._per_mwh(cost),
        )

    def _per_mwh(self, price: float) -> float:
        return figure(price / self._published.period_hours)
