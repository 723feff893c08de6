"""How an area would have run if its ties had carried other flows.

The baseline is a second planner, which knows what each real run knew and no more. It begins in the
area's real state, and then goes its own way: to begin each term in the real state would charge it
for the same start-ups again and again. See journal/benefit-over-days.md.
"""

from collections.abc import Mapping
from dataclasses import dataclass, replace

import numpy as np

from tieline.area.alone import Search, ask_own_solver
from tieline.area.engines.own.model import NoSolutionError
from tieline.area.engines.search_settings import DEFAULT_SETTINGS
from tieline.area.engines.shedding_first import with_least_shedding
from tieline.area.engines.translated_engine import engine_for_own_file
from tieline.area.explain.corrections import Corrections
from tieline.area.explain.loop_flows import loop_multipliers
from tieline.area.explain.term import Term
from tieline.area.model.assemble import assemble_plan
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan
from tieline.area.model.rolling import roll
from tieline.area.validator import validate
from tieline.area.validator.findings import TOLERANCE_MW
from tieline.common.arrays import Floats
from tieline.external.engine import NoProgramError
from tieline.solvers.problem import InfeasibleAreaError
from tieline.solvers.relaxation import FREE, prices_only
from tieline.v1.border_pb2 import Brief, FixTask, Task


@dataclass(frozen=True)
class Course:
    """The baseline's plan for one term."""

    term: Term
    inputs: AreaInputs
    plan: Plan
    shortfall_mw: Floats  # by period: whatever it cannot meet, and the file has no price for

    @property
    def is_real(self) -> bool:
        return self.plan is self.term.published.plan

    def left_mwh(self) -> dict[str, float]:
        """How much more each store really holds as the term ends."""
        last, real = self.term.periods[-1], self.term.published.plan
        return {
            name: float(_levels_mwh(real, key)[last] - _levels_mwh(self.plan, key)[last])
            for name, key in self.term.stores.items()
        }


class Baseline:
    """Takes terms in the order of time."""

    def __init__(self) -> None:
        self._last: Course | None = None
        self._corrections: Corrections | None = None  # once it has left the real course
        self._left_mwh: dict[str, float] = {}

    def follow(self, term: Term, flows_mw: Mapping[str, Floats], brief: Brief) -> Course | None:
        """The brief has the ties fixed at those flows. It is None if no plan is found. After that,
        a gap or a change of format, the baseline begins in the real state again."""
        last = self._last
        if last and self._corrections and last.term.leads_to(term):
            course = self._continued(last, self._corrections, term, brief)
        else:
            self._left_mwh = self.extra_stored_mwh
            self._last = None
            course = _from_real_state(term, flows_mw, brief)
            self._corrections = Corrections(term) if course and not course.is_real else None
        if not course:
            self._left_mwh = self.extra_stored_mwh
        self._last = course
        return course

    @property
    def extra_stored_mwh(self) -> dict[str, float]:
        """By store: how much more it has been left with than in the baseline."""
        earlier, now = self._left_mwh, self._last.left_mwh() if self._last else {}
        return {name: earlier.get(name, 0) + now.get(name, 0) for name in earlier | now}

    @staticmethod
    def _continued(
        last: Course, corrections: Corrections, term: Term, brief: Brief
    ) -> Course | None:
        base = roll(last.plan, brief)
        assert base and base.initial
        record = corrections.record(last.term, last.plan, term, base.initial)
        base = replace(base, typical_per_mwh=term.published.plan.typical_per_mwh)
        made = replace(base, initial=record)
        inputs = AreaInputs.over_horizon(base.area, term.file, brief, base, stored=True, made=made)
        if _has_no_news(last, term, inputs):
            plan = replace(last.plan, initial=inputs.initial)
            return Course(term, inputs, plan, last.shortfall_mw)
        return _planned(term, inputs)


def _from_real_state(term: Term, flows_mw: Mapping[str, Floats], brief: Brief) -> Course | None:
    """At the real flows too, it has the problem that the real run had, and takes its answer.
    Another that is just as cheap could meet tomorrow's trip better or worse, by mere chance."""
    real_mw = {border.tie.name: border.flow_mw for border in term.borders}
    if _are_alike(flows_mw, real_mw, term.periods.start):
        return Course(term, term.inputs, term.published.plan, np.zeros(brief.periods))
    return _planned(term, term.as_it_began(brief))


def _has_no_news(last: Course, term: Term, inputs: AreaInputs) -> bool:
    assert inputs.initial and last.inputs.initial
    now = inputs.initial.with_openings(range(term.periods.start, term.periods.start + 1))
    return (
        term.published.has_the_files_of(last.term.published)
        and inputs.brief.start_unix_ms == last.inputs.brief.start_unix_ms
        and inputs.brief.ties == last.inputs.brief.ties
        and inputs.levels_give_way == last.inputs.levels_give_way
        and inputs.initial.unspent == last.inputs.initial.unspent
        and not (inputs.border or inputs.mesh)  # The network beyond its ties may have changed.
        and not any(each.openings for each in now.units.values())
        and not any(each.openings_mwh for each in now.accounts.values())
    )


def _planned(term: Term, inputs: AreaInputs) -> Course | None:
    shortfall_mw = np.zeros(inputs.brief.periods)
    multipliers = loop_multipliers(term) if inputs.mesh else None
    try:
        if inputs.own:
            plan = _by_own_solver(inputs, multipliers)
        else:
            search = Search(inputs, multipliers)
            has_flows = any(any(tie.limit_mw) for tie in inputs.brief.ties)
            best = search.best(like=term.published.plan if has_flows else None)
            plan = assemble_plan(inputs, search.problem, best)
            shortfall_mw[inputs.brief.from_period :] = best.shortfall_mw
            shortfall_mw[shortfall_mw < TOLERANCE_MW] = 0  # A real plan may miss by as much.
    except (InfeasibleAreaError, NoSolutionError, NoProgramError):
        return None
    faults = (each.period for each in validate(inputs, plan).violations)
    if any(period is None or not shortfall_mw[period] for period in faults):
        return None
    if not shortfall_mw.any():
        plan = with_least_shedding(inputs, plan)
    return Course(term, inputs, plan, shortfall_mw)


def _by_own_solver(inputs: AreaInputs, multipliers: Floats | None) -> Plan:
    """Bids cannot price a market flow."""
    if multipliers is None:
        return ask_own_solver(inputs).plan
    engine = engine_for_own_file(inputs, DEFAULT_SETTINGS)
    shortfall_price = engine.terms.for_task(Task(), multipliers).shortfall_price(Task())
    free = np.full((engine.decisions, multipliers.shape[1]), FREE, np.int8)
    whole = FixTask(share=1, polish=True)
    return engine.fix(prices_only(multipliers, shortfall_price), free, whole, np.inf)[1].plan()


def _are_alike(one: Mapping[str, Floats], other: Mapping[str, Floats], first: int) -> bool:
    return all(np.abs(mw - other[name])[first:].max() <= TOLERANCE_MW for name, mw in one.items())


def _levels_mwh(plan: Plan, store: str) -> Floats:
    return plan.storage[store].level_mwh if store in plan.storage else plan.series[store]
