"""Checks published end prices from their definition, with the plain model and no dual value.

An area may trade up to 1 MW on each tie at its end prices, and further at prices that are worse by
the tolerance. If its prices are marginal costs within that MW, it has no reason to go further.
"""

from collections.abc import Iterator
from dataclasses import replace

import numpy as np

from tieline.area.model.build import build_problem
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan
from tieline.area.validator import Violation
from tieline.solvers.money import typical_price
from tieline.solvers.plain import PlainRelaxation
from tieline.solvers.problem import TieEnd
from tieline.solvers.relaxation import prices_only
from tieline.study import Result

REACH_MW, TOLERANCE = 1.0, 0.01
_LEAST_PRICE_SHARE = 0.2  # of the typical price. A smaller one has that one's tolerance.
_BEYOND_MW, _NOISE_MW = 1.0, 1e-3
_SHORTFALL_IN_PRICES = 1000


def wrong_prices(inputs: AreaInputs, plan: Plan, result: Result) -> Iterator[Violation]:
    """An area's prices are marginal costs only together, so none is judged if one is unknown."""
    brief, first = inputs.brief, inputs.brief.from_period
    ends = {tie.name: "from" if tie.from_area == inputs.name else "to" for tie in brief.ties}
    rows = [(result.end_prices or {}).get(tie, {}).get(end, ()) for tie, end in ends.items()]
    if inputs.own or not rows or any(len(row) != brief.periods for row in rows):
        return
    per_mwh = np.array(rows, float)[:, first:]
    if np.isnan(per_mwh).any():
        return
    problem, prices = build_problem(inputs), per_mwh * brief.period_ms / 3_600_000
    exports_mw = np.array([plan.flows_mw[tie][first:] for tie in ends])
    exports_mw *= [[1 if end == "from" else -1] for end in ends.values()]
    most_mw, typical = REACH_MW + _BEYOND_MW, typical_price(problem.units) or 1.0
    ties = tuple(
        TieEnd(tie.name, tie.bus, mw - most_mw, mw + most_mw, None, None)
        for tie, mw in zip(problem.ties, exports_mw, strict=True)
    )
    tolerances = TOLERANCE * np.maximum(np.abs(prices), _LEAST_PRICE_SHARE * typical)
    dearest = max(np.abs(prices).max(), typical, *(relief.price for relief in problem.reliefs))
    terms = replace(
        prices_only(-prices, _SHORTFALL_IN_PRICES * dearest),
        targets_mw=exports_mw,
        step_edges_mw=exports_mw[..., None] + [-most_mw, -REACH_MW, 0, REACH_MW, most_mw],
        step_slopes=tolerances[..., None] * [-1, 0, 0, 1],
    )
    on = np.array([plan.thermal[unit.name].on[first:] for unit in problem.units], np.int8)
    solver = PlainRelaxation(replace(problem, ties=ties, market_flows=None))
    moved_mw = solver.solve(terms, on.reshape(-1, problem.periods)).exports_mw - exports_mw
    for row, period in np.argwhere(np.abs(moved_mw) > REACH_MW + _NOISE_MW).tolist():
        side = "above" if moved_mw[row, period] > 0 else "below"
        message = f"{per_mwh[row, period]:,.6g} is {side} the marginal cost of {inputs.name}"
        yield Violation("price", f"end_prices/{brief.ties[row].name}", first + period, message)
