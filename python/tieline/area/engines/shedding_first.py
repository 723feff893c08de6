"""Shedding is decided before levels. journal/shedding-across-borders.md has the reasons.

A missing MWh of a level has one price, at which a poor outlet or a neighbour's store may stay idle
beside shed load. So the problem is solved twice more: with the levels free, and then with them
priced and no more shed than that. A run does so with all its areas, in tasks/shedding_steps.py.
Here an area does so alone, where its flows are given. The water that replaces shed load then counts
as dear as that shedding, so the first plan's residual and prices hold for the last.
"""

from contextlib import suppress
from copy import deepcopy
from dataclasses import replace

import numpy as np

from tieline.area.engines.builtin_engine import BuiltinEngine
from tieline.area.engines.engine import NOISE_MW
from tieline.area.engines.own.model import NoSolutionError
from tieline.area.engines.own.planner import planner_for
from tieline.area.engines.patience import Attempt, gap_of, until_good
from tieline.area.engines.planner import Bids, Planner, WholePlan
from tieline.area.engines.search_settings import DEFAULT_SETTINGS
from tieline.area.engines.translated_engine import engine_for_own_file
from tieline.area.model.build import build_problem
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.level_price import Caps, PutsSheddingFirst, slack_units, unit_costs
from tieline.area.model.plan import SHED, Plan
from tieline.area.validator import validate
from tieline.area.validator.findings import TOLERANCE_MW
from tieline.area.validator.physical import market_flows_mw
from tieline.common.arrays import Floats
from tieline.solvers.problem import InfeasibleAreaError
from tieline.solvers.relaxation import FREE
from tieline.study import OwnFile
from tieline.study.statements import lists_shedding
from tieline.v1.border_pb2 import FixTask, Task


def with_least_shedding(inputs: AreaInputs, plan: Plan) -> Plan:
    """The same valid plan, unless its stores can serve some of the load that it sheds."""
    first = inputs.brief.from_period
    shed_mw = plan.total_shortage_mw(SHED, first)
    # At a single bus, a built-in store's price is below that of its own area's shedding.
    if shed_mw <= TOLERANCE_MW or not ((inputs.own or inputs.network) and has_levels(inputs)):
        return plan
    with suppress(NoSolutionError, InfeasibleAreaError):  # Its flows may just be out of reach.
        free = _at_flows_of(plan, replace(inputs, ignores_levels=True))
        if free.total_shortage_mw(SHED, first) < shed_mw - TOLERANCE_MW:
            found = _at_flows_of(plan, replace(inputs, caps=caps_of(inputs, free, 1e-6)))
            off_mw = np.abs(_exports_mw(inputs, found) - _exports_mw(inputs, plan))
            found = replace(found, flows_mw=plan.flows_mw)
            if off_mw.max(initial=0) <= TOLERANCE_MW and validate(inputs, found).valid:
                return found
    return plan


def has_levels(inputs: AreaInputs) -> bool:
    """Whether the area has any that give way in this run, and a solver that can leave them free."""
    if inputs.own:
        solver = inputs.own_solver() if inputs.levels_give_way else None
        return isinstance(solver, PutsSheddingFirst) and solver.has_levels()
    stores = (inputs.file.storage[name] for name in inputs.level_prices)
    return any(s.least_final_mwh > s.minimum_mwh[-1] for s in stores)


def can_shed(inputs: AreaInputs) -> bool:
    if isinstance(inputs.content, OwnFile):
        return lists_shedding(inputs.content.document)
    return inputs.file.shedding_price is not None or bool(_slack_units(inputs))


def sheds(inputs: AreaInputs, plan: Plan) -> bool:
    first = inputs.brief.from_period
    by_units_mw = sum(plan.thermal[name].output_mw[first:].sum() for name in _slack_units(inputs))
    return bool(plan.total_shortage_mw(SHED, first) + by_units_mw > TOLERANCE_MW)


def caps_of(inputs: AreaInputs, plan: Plan, room_mw: float) -> Caps:
    """What a plan sheds, and as much again up to `room_mw`."""
    first = inputs.brief.from_period

    def with_room(shed: Floats, mw_a_unit: float) -> Floats:
        more = np.minimum(shed, room_mw / mw_a_unit)
        return np.where(shed * mw_a_unit > NOISE_MW, shed + more, 0)

    units = (plan.shedding or {}).items()
    series = {name: with_room(plan.series[name][first:], mw) for name, mw in units if mw}
    for name in _slack_units(inputs):  # Its cap bounds its reserve too, as far as that is needed.
        unit, spare_mw = plan.thermal[name], -inputs.file.reserves
        spare_mw = spare_mw + sum(each.reserve_mw for each in plan.thermal.values())
        spare_mw = spare_mw + sum(each.reserve_mw for each in plan.storage.values())
        held_mw = (unit.reserve_mw - spare_mw).clip(0, unit.reserve_mw)
        series[name] = with_room(unit.output_mw + held_mw, 1)[first:]
    return Caps(with_room(plan.shortage(SHED) + np.zeros(inputs.brief.periods), 1), series)


def by_bids(inputs: AreaInputs, planner: Planner, exports_mw: Floats) -> Plan:
    """One call, with bids that have no width."""
    edges_mw = np.stack([exports_mw, exports_mw], axis=-1)
    bids = Bids(edges_mw, np.zeros((*exports_mw.shape, 1)), exports_mw)

    def search(limit_s: float, start: WholePlan | None) -> Attempt[WholePlan]:
        found = planner.plan(bids, limit_s, start)
        cost = validate(inputs, found.plan).cost if found.timed_out is not False else None
        gap = gap_of(found, bids, cost, planner.terms.own_price or 1)
        return Attempt(found, found.timed_out, gap)

    return until_good(search, planner.first_limit_s).plan


def _slack_units(inputs: AreaInputs) -> list[str]:
    if inputs.own:
        return []
    return slack_units(unit_costs(inputs.file, inputs.brief), inputs.past.typical_per_mwh)


def _at_flows_of(plan: Plan, inputs: AreaInputs) -> Plan:
    brief, exports_mw = deepcopy(inputs.brief), _exports_mw(inputs, plan)
    brief.ClearField("starting_flows")
    for tie in brief.ties:
        mw = plan.flows_mw[tie.name]
        tie.limit_mw[:], tie.reverse_limit_mw[:], tie.ramp_mw[:] = mw.tolist(), (-mw).tolist(), []
    inputs = replace(inputs, brief=brief)
    if planner := planner_for(inputs):
        return by_bids(inputs, planner, exports_mw)
    if inputs.own:
        engine = engine_for_own_file(inputs, DEFAULT_SETTINGS)
    else:
        engine = BuiltinEngine(inputs, "default", DEFAULT_SETTINGS)
    terms = engine.terms.pinned(Task(), exports_mw)
    # No unit of the built-in solver takes water, so its commitment stays.
    if isinstance(engine, BuiltinEngine):
        rows = [row[brief.from_period :] for row in _commitment(inputs, plan)]
        on = np.reshape(rows, (engine.decisions, exports_mw.shape[1])) > 0.5
        return engine.solve(terms, on.astype(np.int8)).plan()
    free = np.full((engine.decisions, exports_mw.shape[1]), FREE, np.int8)
    return engine.fix(terms, free, FixTask(share=1, polish=True), np.inf)[1].plan()


def _commitment(inputs: AreaInputs, plan: Plan) -> list[Floats]:
    if inputs.own:
        return [plan.series[name] for name in inputs.own_solver().decisions]
    return [plan.thermal[unit.name].on.astype(float) for unit in build_problem(inputs).units]


def _exports_mw(inputs: AreaInputs, plan: Plan) -> Floats:
    """On the ties, and then any market flows."""
    first, ties = inputs.brief.from_period, inputs.brief.ties
    rows = [plan.flows_mw[t.name][first:] * (1 if t.from_area == inputs.name else -1) for t in ties]
    on_ties = np.reshape(rows, (len(ties), inputs.brief.periods - first))
    return np.vstack([on_ties, market_flows_mw(inputs, plan)])
