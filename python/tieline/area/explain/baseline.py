"""How an area would have run through several terms if its ties had carried other flows.

The baseline starts from the area's real state, and then goes its own way. To start each term from
the real state would charge it for the same start-ups again and again. Terms on one horizon are
planned together, on the forecasts and outages that each had. See journal/benefit-over-days.md.
"""

from collections.abc import Mapping
from copy import deepcopy
from dataclasses import dataclass, field, replace

import numpy as np

from tieline.area.alone import Search, ask_own_solver
from tieline.area.engines.own.model import NoSolutionError
from tieline.area.explain.term import Term
from tieline.area.model.assemble import assemble_plan
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan
from tieline.area.validator import validate
from tieline.area.validator.findings import TOLERANCE_MW
from tieline.common.arrays import Floats
from tieline.external.engine import NoProgramError
from tieline.solvers.problem import InfeasibleAreaError
from tieline.study import AreaFile, OwnFile
from tieline.study.forecast.flows import StatedFlows
from tieline.study.splicing import spliced
from tieline.v1.border_pb2 import Brief


@dataclass
class Stint:
    """Successive terms that one plan of the baseline can cover."""

    first: Term
    last: Term
    file: AreaFile | OwnFile
    # What measurements have added to the stores' planned levels since it began.
    corrections_mwh: dict[str, float] = field(default_factory=dict)

    def leads_to(self, term: Term) -> bool:
        return self.last.time_of(self.last.periods.stop) == term.time_of(term.periods.start)

    def extend(self, term: Term) -> bool:
        """Takes in the next term if it can."""
        is_alike = _layout(term.brief) == _layout(self.last.brief)
        if not (is_alike and self.leads_to(term)):
            return False
        if isinstance(self.file, AreaFile) and isinstance(term.file, AreaFile):
            if not (file := spliced(self.file, term.file, term.periods.start)):
                return False
            self.file = file
        elif not term.has_the_model_of(self.last):
            return False
        self.note_corrections(term)
        self.last = term
        return True

    def note_corrections(self, following: Term) -> None:
        stores = {} if following.inputs.own else following.inputs.file.storage
        for name, mwh in _levels_mwh(self.last.published.plan, self.last.periods.stop).items():
            step_mwh = stores[name].initial_mwh - mwh if name in stores else 0
            self.corrections_mwh[name] = self.corrections_mwh.get(name, 0) + step_mwh


@dataclass(frozen=True)
class Baseline:
    """Its plan for one stint."""

    inputs: AreaInputs
    plan: Plan
    shortfall_mw: Floats  # by period: whatever it cannot meet, and the file has no price for

    def corrected(self, stint: Stint) -> Plan:
        """Water that a gauge has found, or missed, is the baseline's too."""
        stores, last = dict(self.plan.storage), stint.last.periods[-1]
        for name in stores.keys() & stint.corrections_mwh.keys() & self.inputs.file.storage.keys():
            levels_mwh, store = stores[name].level_mwh.copy(), self.inputs.file.storage[name]
            level_mwh = levels_mwh[last] + stint.corrections_mwh[name]
            levels_mwh[last] = np.clip(level_mwh, 0, store.capacity_mwh[last])
            stores[name] = stores[name]._replace(level_mwh=levels_mwh)
        return replace(self.plan, storage=stores)

    def left_mwh(self, stint: Stint) -> dict[str, float]:
        """How much more each store really holds as the stint ends."""
        if self.inputs.own:
            return {}
        stop = stint.last.periods.stop
        real, own = _levels_mwh(stint.last.published.plan, stop), self.corrected(stint)
        return {n: real[n] - mwh for n, mwh in _levels_mwh(own, stop).items() if n in real}


def baseline_flows(term: Term, stated: StatedFlows | None) -> dict[str, Floats]:
    """Over the horizon. Beyond a stated schedule, the baseline looks ahead to the real flows."""
    flows_mw = {border.tie.name: border.flow_mw * bool(stated) for border in term.borders}
    for name, mw in flows_mw.items() if stated else ():
        assert stated
        for period in range(len(mw)):
            if (given := stated.at(name, term.time_of(period))) is not None:
                mw[period] = given
    return flows_mw


def plan_baseline(stint: Stint, stated: StatedFlows | None, past: Plan | None) -> Baseline | None:
    """It continues its own `past`, or else the area's. None if no plan is found."""
    first, real = stint.first, stint.last.published.plan
    brief = _with_fixed_flows(first.brief, baseline_flows(stint.last, stated))
    if past:
        inputs = AreaInputs.over_horizon(real.area, stint.file, brief, past, stored=True)
    else:
        inputs = first.as_it_began(stint.file, brief)
    shortfall_mw = np.zeros(brief.periods)
    try:
        if inputs.own:
            plan = ask_own_solver(inputs).plan
        else:
            search = Search(inputs)
            best = search.best(like=real if stated else None)
            plan = assemble_plan(inputs, search.problem, best)
            shortfall_mw[brief.from_period :] = best.shortfall_mw
            shortfall_mw[shortfall_mw < TOLERANCE_MW] = 0  # A real plan may miss by as much.
    except (InfeasibleAreaError, NoSolutionError, NoProgramError):
        return None
    faults = (each.period for each in validate(inputs, plan).violations)
    if any(period is None or not shortfall_mw[period] for period in faults):
        return None
    return Baseline(inputs, plan, shortfall_mw)


def _with_fixed_flows(brief: Brief, flows_mw: Mapping[str, Floats]) -> Brief:
    """Each tie is a given injection at its bus, whatever its limits, ramps and reactance."""
    brief = deepcopy(brief)
    brief.ClearField("outside")
    brief.ClearField("starting_flows")
    for tie in brief.ties:
        tie.limit_mw[:], tie.reverse_limit_mw[:] = flows_mw[tie.name], 0 - flows_mw[tie.name]
        for name in "ramp_mw", "reactance", "emergency_limit_mw", "shift_degrees":
            tie.ClearField(name)
    return brief


def _layout(brief: Brief) -> object:
    ties = [(tie.name, tie.from_area, tie.to_area, tie.loss_factor) for tie in brief.ties]
    return brief.start_unix_ms, ties


def _levels_mwh(plan: Plan, period: int) -> dict[str, float]:
    return {name: float(store.level_mwh[period - 1]) for name, store in plan.storage.items()}
