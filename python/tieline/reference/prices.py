"""Checks published end prices from their definition, with no dual value.

An area may trade up to 1 MW on each tie at its end prices, and further at prices that are worse by
the tolerance. If its prices are marginal costs within that MW, it has no reason to go further.
"""

from collections.abc import Iterator
from dataclasses import replace

import numpy as np

from tieline.area.engines.own.appraisal import without_limits
from tieline.area.engines.own.model import OwnModel
from tieline.area.model.build import build_problem
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan
from tieline.area.validator import Violation
from tieline.common.arrays import Floats
from tieline.common.solver_interface import Solver
from tieline.common.stated_prices import stated_prices
from tieline.reference.joined_prices import Plans, is_joined, wrong_joined_prices
from tieline.solvers.losses import loss_shares
from tieline.solvers.money import typical_price
from tieline.solvers.plain import PlainRelaxation
from tieline.solvers.problem import TieEnd
from tieline.solvers.relaxation import prices_only
from tieline.study import Result, Study

REACH_MW, TOLERANCE = 1.0, 0.01
_LEAST_PRICE_SHARE = 0.2  # of the typical price. A smaller one has that one's tolerance.
_BEYOND_MW, _NOISE_MW = 1.0, 1e-3
_SHORTFALL_IN_PRICES = 1000


def wrong_prices(
    study: Study, plans: Plans, result: Result, unjudged: list[str] | None = None
) -> Iterator[Violation]:
    """The prices of an area that has a tie with a reactance depend on all the others too."""
    for inputs, plan in plans.values():
        if not is_joined(inputs):
            yield from _wrong_in_area(inputs, plan, result)
    yield from wrong_joined_prices(study, plans, result, [] if unjudged is None else unjudged)


def _wrong_in_area(inputs: AreaInputs, plan: Plan, result: Result) -> Iterator[Violation]:
    """An area's prices are marginal costs only together, so none is judged if one is unknown."""
    brief, first = inputs.brief, inputs.brief.from_period
    ends = {tie.name: "from" if tie.from_area == inputs.name else "to" for tie in brief.ties}
    rows = [(result.end_prices or {}).get(tie, {}).get(end, ()) for tie, end in ends.items()]
    if inputs.name in result.absent and (stated := stated_prices(result.plan_json[inputs.name])):
        rows = [stated.get(tie, ()) for tie in ends]  # The schedule has those of its vote.
    if not rows or any(len(row) != brief.periods for row in rows):
        return
    per_mwh = np.array(rows, float)[:, first:]
    # An engine that only takes bids cannot be told to keep its commitment.
    if np.isnan(per_mwh).any() or (inputs.own and not isinstance(inputs.own_solver(), Solver)):
        return
    exports_mw = np.array([plan.flows_mw[tie][first:] for tie in ends])
    exports_mw *= [[1 if end == "from" else -1] for end in ends.values()]
    trade = _trade_by_own_solver if inputs.own else _trade_by_plain_model
    moved_mw = trade(inputs, plan, exports_mw, per_mwh * brief.period_ms / 3_600_000) - exports_mw
    for row, period in np.argwhere(np.abs(moved_mw) > REACH_MW + _NOISE_MW).tolist():
        side = "above" if moved_mw[row, period] > 0 else "below"
        message = f"{per_mwh[row, period]:,.6g} is {side} the marginal cost of {inputs.name}"
        yield Violation("price", f"end_prices/{brief.ties[row].name}", first + period, message)


def _tolerances(prices: Floats, typical: float) -> Floats:
    return TOLERANCE * np.maximum(np.abs(prices), _LEAST_PRICE_SHARE * typical)


def _trade_by_plain_model(
    inputs: AreaInputs, plan: Plan, exports_mw: Floats, prices: Floats
) -> Floats:
    """The model trades what the ties draw from their buses, and so needs no losses of its own."""
    problem, most_mw = build_problem(inputs), REACH_MW + _BEYOND_MW
    typical = typical_price(problem.units) or 1.0
    dearest = max(np.abs(prices).max(), typical, *(relief.price for relief in problem.reliefs))
    shares, planned_mw, prices = (
        table[..., None] for table in (loss_shares(problem.ties), exports_mw, prices)
    )

    def draws(at_mw: Floats) -> Floats:
        """At a negative price it pays to turn a tie round, so only its own direction counts."""
        return np.asarray(1 + shares * np.sign(np.where(prices < 0, planned_mw, at_mw)))

    edges_mw = planned_mw + np.array([-most_mw, -REACH_MW, REACH_MW, most_mw])
    edges_mw = np.sort(np.dstack([edges_mw, np.clip(0, edges_mw[..., 0], edges_mw[..., -1])]))
    middles_mw, drawn_mw = (edges_mw[..., 1:] + edges_mw[..., :-1]) / 2, draws(edges_mw) * edges_mw
    beyond = np.sign(middles_mw - planned_mw) * (np.abs(middles_mw - planned_mw) > REACH_MW)
    either_way = (
        2 * shares / (1 - shares) * (-prices).clip(min=0) * (np.abs(planned_mw) < _NOISE_MW)
    )
    tolerances = _tolerances(prices, typical) + either_way
    terms = replace(
        prices_only(0 * exports_mw, _SHORTFALL_IN_PRICES * dearest),
        targets_mw=(draws(planned_mw) * planned_mw)[..., 0],
        step_edges_mw=drawn_mw,
        step_slopes=beyond * tolerances / draws(planned_mw) - prices / draws(middles_mw),
    )
    ties = tuple(
        TieEnd(tie.name, tie.bus, mw[:, 0], mw[:, -1], None, None)
        for tie, mw in zip(problem.ties, drawn_mw, strict=True)
    )
    on = np.array([plan.thermal[unit.name].on[-problem.periods :] for unit in problem.units])
    solver = PlainRelaxation(replace(problem, ties=ties, market_flows=None))
    traded_mw = solver.solve(terms, on.astype(np.int8).reshape(-1, problem.periods)).exports_mw
    return np.asarray(traded_mw / draws(traded_mw[..., None])[..., 0])


def _trade_by_own_solver(
    inputs: AreaInputs, plan: Plan, exports_mw: Floats, prices: Floats
) -> Floats:
    """At a negative price it pays to turn a lossy tie round, so a nearly idle one stays."""
    model = OwnModel(inputs)
    reaches = (loss_shares(model.ties) * prices >= 0) | (np.abs(exports_mw) > REACH_MW + _BEYOND_MW)
    terms = prices_only(np.zeros(model.terms.shape), 0)
    charges = [without_limits(charge) for charge in model.curves(terms)]
    losses = _tolerances(prices, model.solver.typical_price)
    for n, (mw, price, loss) in enumerate(
        zip(exports_mw.flat, prices.flat, losses.flat, strict=True)
    ):
        blocks = [
            (-REACH_MW, REACH_MW, -price),
            (0, _BEYOND_MW, loss - price),
            (-_BEYOND_MW, 0, -loss - price),
        ]
        blocks = [(reaches.flat[n] * low, reaches.flat[n] * high, p) for low, high, p in blocks]
        charges[n] = charges[n]._replace(target_mw=mw, blocks=[*blocks, *charges[n].blocks[3:]])
    on = np.array([plan.series[name][-model.periods :] for name in model.solver.decisions])
    answer = model.solve(terms, on.astype(np.int8).reshape(-1, model.periods), curves=charges)
    return answer.exports_mw[: len(exports_mw)]
