"""Shedding is decided before levels. journal/shedding-before-levels.md has the reasons.

A missing MWh of a level has one price, at which a far poorer outlet stays idle beside shed load.
So a plan that sheds load is solved twice more at its own flows: with the levels free, and then with
them priced and no more shed than that. The water that replaces shed load counts as dear as that
shedding, so the first plan's residual and prices hold for the last.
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
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.level_price import Caps, PutsSheddingFirst
from tieline.area.model.plan import SHED, Plan
from tieline.area.validator import validate
from tieline.area.validator.findings import TOLERANCE_MW
from tieline.area.validator.physical import market_flows_mw
from tieline.common.arrays import Floats
from tieline.solvers.problem import InfeasibleAreaError
from tieline.solvers.relaxation import FREE
from tieline.v1.border_pb2 import FixTask, Task


def with_least_shedding(inputs: AreaInputs, plan: Plan) -> Plan:
    """The same valid plan, unless its stores can serve some of the load that it sheds."""
    first = inputs.brief.from_period
    shed_mw = plan.total_shortage_mw(SHED, first)
    if shed_mw <= TOLERANCE_MW or not (inputs.own and inputs.levels_give_way):
        return plan
    if not (isinstance(inputs.own_solver(), PutsSheddingFirst) and validate(inputs, plan).missed):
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
        solver = inputs.own_solver()
        return isinstance(solver, PutsSheddingFirst) and solver.has_levels()
    stores = (inputs.file.storage[name] for name in inputs.level_prices)
    return not inputs.program and any(s.least_final_mwh > s.minimum_mwh[-1] for s in stores)


def caps_of(inputs: AreaInputs, plan: Plan, room_mw: float) -> Caps:
    """What a plan sheds, and as much again up to `room_mw`."""
    first = inputs.brief.from_period

    def with_room(shed: Floats, mw_a_unit: float) -> Floats:
        more = np.minimum(shed, room_mw / mw_a_unit)
        return np.where(shed * mw_a_unit > NOISE_MW, shed + more, 0)

    units = (plan.shedding or {}).items()
    series = {name: with_room(plan.series[name][first:], mw) for name, mw in units if mw}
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


def _at_flows_of(plan: Plan, inputs: AreaInputs) -> Plan:
    brief, exports_mw = deepcopy(inputs.brief), _exports_mw(inputs, plan)
    brief.ClearField("starting_flows")
    for tie in brief.ties:
        mw = plan.flows_mw[tie.name]
        tie.limit_mw[:], tie.reverse_limit_mw[:], tie.ramp_mw[:] = mw.tolist(), (-mw).tolist(), []
    inputs = replace(inputs, brief=brief)
    if planner := planner_for(inputs):
        return by_bids(inputs, planner, exports_mw)
    engine = engine_for_own_file(inputs, DEFAULT_SETTINGS)
    terms = engine.terms.pinned(Task(), exports_mw)
    # No unit of a translated network takes water, so its commitment has no part in this.
    if isinstance(engine, BuiltinEngine):
        rows = [plan.series[name][brief.from_period :] for name in inputs.own_solver().decisions]
        on = np.reshape(rows, (engine.decisions, exports_mw.shape[1])) > 0.5
        return engine.solve(terms, on.astype(np.int8)).plan()
    free = np.full((engine.decisions, exports_mw.shape[1]), FREE, np.int8)
    return engine.fix(terms, free, FixTask(share=1, polish=True), np.inf)[1].plan()


def _exports_mw(inputs: AreaInputs, plan: Plan) -> Floats:
    """On the ties, and then any market flows."""
    first, ties = inputs.brief.from_period, inputs.brief.ties
    rows = [plan.flows_mw[t.name][first:] * (1 if t.from_area == inputs.name else -1) for t in ties]
    on_ties = np.reshape(rows, (len(ties), inputs.brief.periods - first))
    return np.vstack([on_ties, market_flows_mw(inputs, plan)])
