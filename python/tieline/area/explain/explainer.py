"""Explains each period of a plan, as far as the area's kind of model allows.

Every area gets `ties` and `changes`. Beyond those:

- A pglib-uc file, or a PyPSA network that the built-in solver plans, gets everything. In PyPSA,
  only the buses that lines join to the ties have a price.
- An LP or MPS file gets each row whose dual is not zero, in the model's own units.
- Any other PyPSA network, or a solver that states its network, gets the lines at their limits.

A period that a run kept has the prices of the version that last planned it. A shared limit is shown
only if it weighs no ties but the area's own, since the sum would reveal others' flows. Only the
coordinator has those limits, so they are missing while it is out of reach.
"""

from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from functools import cached_property, partial

import numpy as np

from tieline.area.engines.appraisal import commitment_of
from tieline.area.engines.translated_engine import translated_problem
from tieline.area.explain.changes import changes
from tieline.area.explain.dispatch import Dispatch
from tieline.area.explain.facts import Binding, Explanation, figure
from tieline.area.explain.published import Published
from tieline.area.explain.rows import PricedRow, PricesRows
from tieline.area.explain.ties import tie_states
from tieline.area.model.build import build_problem
from tieline.area.model.translation import Translates, UntranslatableError
from tieline.common import solver_interface
from tieline.common.solver_interface import Network, Solver
from tieline.solvers.program import InfeasibleError
from tieline.study.errors import FieldError
from tieline.study.own_file import OwnFile, find_solver

_REACHED_MW = 0.01
_OWN_SOLVER = "The area's own solver gives no prices but those at its ties."
_ROWS = (
    "A row's price is what easing its limit by one would save. An equation's is what raising its "
    "right-hand side by one would cost."
)
_PLANNED_AGAIN = (
    "The area has planned again since it stated the end prices at its ties. Its other prices are "
    "those of the new plan."
)

_Step = Callable[[Explanation], Explanation]


class Explainer:
    """The first open period that is asked for takes one dispatch, which serves for all of them."""

    def __init__(self, published: Published, since: Published | None = None) -> None:
        self.published, self._since = published, since

    def explain(self, period: int) -> Explanation:
        """A period that the run kept has only its ties and its changes."""
        published, since = self.published, self._since
        changed = changes(published, since, period) if since else None
        so_far = Explanation(
            period, published.start_of(period), tie_states(published, period), changed
        )
        if period < published.inputs.brief.from_period:
            return so_far
        whole = self._inside(so_far)
        are_published = all(
            np.isclose(each.marginal_per_mwh[period], each.own_per_mwh[period], equal_nan=True)
            for each in published.borders.values()
        )
        return whole if are_published else replace(whole, notes=[*whole.notes, _PLANNED_AGAIN])

    @cached_property
    def _inside(self) -> _Step:
        return (_inside_own_model if self.published.inputs.own else _inside)(self.published)


def _inside(published: Published) -> _Step:
    problem, network = build_problem(published.inputs), published.inputs.file.network
    on = commitment_of(published.plan, problem)
    buses, lines = (list(network.load_share), list(network.lines)) if network else ([], [])
    return Dispatch(published, problem, on, buses, lines).explain


def _inside_own_model(published: Published) -> _Step:
    inputs, network = published.inputs, None
    assert isinstance(inputs.content, OwnFile)
    if issubclass(find_solver(inputs.content.solver), Solver):
        solver = inputs.own_solver()
        assert isinstance(solver, Solver)
        with suppress(UntranslatableError):
            return _translated(published, solver)
        if isinstance(solver, PricesRows):
            with suppress(InfeasibleError):  # The plan's past may overdraw a row by its rounding.
                return partial(_with_rows, _priced_rows(published, solver))
        with suppress(FieldError):  # It could not have ties with a reactance.
            network = solver.network()
    return partial(_full_lines, published, network)


def _translated(published: Published, solver: Solver) -> _Step:
    if not isinstance(solver, Translates):
        raise UntranslatableError
    inputs, translation = published.inputs, solver.translation()
    problem = translated_problem(inputs, translation)
    rows = [published.plan.series[name][-problem.periods :] for name in solver.decisions]
    on = np.reshape(rows, (len(rows), problem.periods)) > 0.5
    lines = [series.removesuffix("/s") for series in translation.lines]
    return Dispatch(published, problem, on, list(translation.buses), lines).explain


def _priced_rows(published: Published, solver: PricesRows) -> list[PricedRow]:
    plan, start, borders = published.plan, published.brief.from_period, published.borders.items()
    dispatch = solver_interface.Dispatch(
        {tie: (border.sign * border.draw * plan.flows_mw[tie])[start:] for tie, border in borders},
        {name: values[start:] for name, values in plan.series.items()},
    )
    hours = published.period_hours
    prices = {tie: (hours * each.marginal_per_mwh / each.draw)[start:] for tie, each in borders}
    rows = (row._replace(period=start + row.period) for row in solver.priced_rows(dispatch, prices))
    return sorted(rows, key=lambda row: -abs(row.dual))


def _with_rows(rows: list[PricedRow], so_far: Explanation) -> Explanation:
    binding = [
        Binding(row.name, "equation", figure(row.limit), figure(row.dual))
        if row.is_equation
        else Binding(row.name, "row", figure(row.limit), figure(abs(row.dual)))
        for row in rows
        if row.period == so_far.period
    ]
    return replace(so_far, binding=binding, notes=[_ROWS])


def _full_lines(published: Published, network: Network | None, so_far: Explanation) -> Explanation:
    binding = []
    for series, line in network.lines.items() if network else ():
        flow_mw = published.plan.series[series][so_far.period]
        limit_mw = line.limit_mw[so_far.period - published.inputs.brief.from_period]
        if abs(flow_mw) >= limit_mw - _REACHED_MW:
            ends = (line.from_bus, line.to_bus) if flow_mw > 0 else (line.to_bus, line.from_bus)
            binding.append(Binding(series, "line", figure(limit_mw), None, *ends))
    return replace(so_far, binding=binding, notes=[_OWN_SOLVER])
