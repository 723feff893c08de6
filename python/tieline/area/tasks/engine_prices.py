"""The end prices of an integer-only area, whose engine cannot be told to keep a commitment.

So the call that makes a plan must also show its prices, and a later call counts only if it happens
to choose the same commitment.
"""

from functools import cached_property

import numpy as np

from tieline.area.engines.appraisal import REACH_MW, Appraiser, unless_it_fails
from tieline.area.engines.bidding import limits_mw
from tieline.area.engines.planner import Bids, Planner, WholePlan
from tieline.area.engines.rungs import Shown, bids_near, same_commitment, shown_prices, with_rungs
from tieline.area.model.build import build_problem
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan
from tieline.area.validator import validate
from tieline.common.arrays import Bools, Floats
from tieline.common.solver_interface import Dispatch
from tieline.v1.border_pb2 import Task


class EnginePrices:
    """Prices are a table, or None if there are none to state.

    `earlier` is None for an engine that reports prices. Otherwise it has those that it last showed.
    """

    def __init__(self, inputs: AreaInputs, planner: Planner) -> None:
        self._inputs, self._planner = inputs, planner
        # A pglib-uc file is the model to which a program's plans are held, whatever it reports.
        self._by_file = bool(inputs.program) and not inputs.own

    def bids(self, task: Task, bids: Bids, earlier: Floats | None) -> Bids:
        """Add the rungs, if the plan is to be appraised. An exploring one is never published."""
        if self._by_file or not task.proposed_prices or task.plan.exploring:
            return bids
        return with_rungs(bids, *self._proposal(task), earlier)

    def of_new_plan(self, task: Task, bids: Bids, found: WholePlan) -> Shown | None:
        if not task.proposed_prices or task.plan.exploring:
            return None
        if self._by_file:
            prices = self.of_kept_plan(task, found.plan, found.exports_mw)
            return None if prices is None else Shown(prices, prices)
        if found.prices is not None:
            return Shown(found.prices, found.prices)
        has_network = self._planner.has_network
        return shown_prices(bids, found, *self._proposal(task), has_network=has_network)

    def of_kept_plan(self, task: Task, plan: Plan, exports_mw: Floats) -> Floats | None:
        """No call of the engine has seen this plan on today's data, so only a file can price it."""
        if self._inputs.own or not task.proposed_prices:
            return None
        proposed, price = self._proposal(task)[0], self._planner.terms.shortfall_price(task)
        on = self.commitment(plan)
        return unless_it_fails(lambda: self._appraiser.end_prices(on, exports_mw, proposed, price))

    def commitment(self, plan: Plan) -> Bools:
        """Only for a pglib-uc file."""
        return self._appraiser.commitment(plan)

    def in_another_call(
        self, task: Task, plan: Plan, exports_mw: Floats, limit_s: float, earlier: Floats | None
    ) -> Floats | None:
        if self._by_file:
            return self.of_kept_plan(task, plan, exports_mw)
        if not (shown := self._probe(task, plan, exports_mw, limit_s, earlier)):
            return None
        if earlier is not None and (np.isnan(shown.exact) > np.isnan(shown.rough)).any():
            closer = self._probe(task, plan, exports_mw, limit_s, shown.rough)
            return (closer or shown).exact
        return shown.exact

    def _probe(
        self, task: Task, plan: Plan, exports_mw: Floats, limit_s: float, earlier: Floats | None
    ) -> Shown | None:
        limits = limits_mw(self._planner.ties, exports_mw.shape[1])
        if (
            earlier is not None
        ):  # A tie that is full or closed needs room for a ladder on both sides.
            limits = np.array([exports_mw - 2 * REACH_MW, exports_mw + 2 * REACH_MW])
        bids = bids_near(exports_mw, limits, *self._proposal(task))
        bids = bids if earlier is None else self.bids(task, bids, earlier)
        found = self._planner.plan(bids, limit_s, self.as_start(plan, exports_mw))
        is_near = np.abs(found.exports_mw - exports_mw).max(initial=0) < 1.5 * REACH_MW
        # Half a MW beyond a tie's limit or its ramp is only a probe.
        broken = {violation.rule for violation in validate(self._inputs, found.plan).violations}
        if (
            broken - {"tie_limit", "tie_ramp"}
            or not is_near
            or not same_commitment(plan, found.plan)
        ):
            return None
        return self.of_new_plan(task, bids, found)

    def _proposal(self, task: Task) -> tuple[Floats, float]:
        """The proposed prices, and the typical one against which rungs are spaced."""
        terms = self._planner.terms
        return terms.table(task.proposed_prices), task.typical_price or terms.own_price or 1

    def as_start(self, plan: Plan, exports_mw: Floats) -> WholePlan:
        first, ties = self._inputs.brief.from_period, [tie.name for tie in self._planner.ties]
        series = {name: values[first:] for name, values in plan.series.items()}
        series |= {f"renewable/{name}": mw[first:] for name, mw in plan.renewable_mw.items()}
        for name, unit in plan.thermal.items():  # as a program answers for a pglib-uc file
            fields = {
                "on": unit.on.astype(float),
                "mw": unit.output_mw,
                "reserve_mw": unit.reserve_mw,
            }
            series |= {f"thermal/{name}/{field}": row[first:] for field, row in fields.items()}
        dispatch = Dispatch(dict(zip(ties, exports_mw, strict=True)), series)
        return WholePlan(plan, exports_mw, dispatch=dispatch)

    @cached_property
    def _appraiser(self) -> Appraiser:
        return Appraiser(build_problem(self._inputs))
