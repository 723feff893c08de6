"""The end prices of a plan that an area makes outside any run. They are a note in that plan."""

import json
from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace

import numpy as np

from tieline.area.engines.appraisal import unless_it_fails
from tieline.area.engines.engine import Engine
from tieline.area.engines.planner import Planner
from tieline.area.engines.search_settings import DEFAULT_SETTINGS, SearchSettings
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan
from tieline.area.tasks.engine_prices import EnginePrices
from tieline.common.arrays import Floats
from tieline.common.stated_prices import STATED_PRICES, stated_prices
from tieline.study.times import hours
from tieline.v1.border_pb2 import Flow, Task

Prices = Mapping[str, Sequence[float | None]]


def appraised(
    inputs: AreaInputs,
    plan: Plan,
    flows: Sequence[Flow],
    planner_of: Callable[[AreaInputs, SearchSettings], Planner | None],
    engine_of: Callable[[AreaInputs, SearchSettings], Engine],
) -> Prices:
    """The published prices are proposed, so they stay wherever they are still right."""
    brief, first = inputs.brief, inputs.brief.from_period
    sends = [tie.from_area == inputs.name for tie in brief.ties]
    published = np.full((len(flows), brief.periods), np.nan)
    exports_mw = np.zeros((len(flows), brief.periods - first))
    for row, (flow, is_sender) in enumerate(zip(flows, sends, strict=True)):
        own = flow.prices.from_per_mwh if is_sender else flow.prices.to_per_mwh
        published[row, : len(own)] = own
        exports_mw[row] = plan.flows_mw[flow.tie][first:] * (1 if is_sender else -1)
    proposed = np.nan_to_num(published[:, first:], nan=inputs.past.typical_per_mwh or 0)
    proposed *= hours(brief)

    def appraise() -> Floats | None:
        task = Task(proposed_prices=proposed.flat, typical_price=float(np.median(np.abs(proposed))))
        if planner := planner_of(inputs, DEFAULT_SETTINGS):
            prices, limit_s = EnginePrices(inputs, planner), planner.first_limit_s
            found = prices.in_another_call(task, plan, exports_mw, limit_s, None)
            if found is None or np.isnan(found).any():  # It reports none, and must show them.
                return prices.in_another_call(task, plan, exports_mw, limit_s, proposed)
            return found
        engine = engine_of(replace(inputs, base=plan), DEFAULT_SETTINGS)
        if (on := engine.base_commitment()) is None:
            return None
        return engine.end_prices(on, exports_mw, proposed, engine.terms.shortfall_price(task))

    per_mwh = np.full_like(published, np.nan)
    if flows and (found := unless_it_fails(appraise)) is not None:
        per_mwh[:, first:] = found / hours(brief)
    return {
        flow.tie: [price if np.isfinite(price) else None for price in row]
        for flow, row in zip(flows, per_mwh.tolist(), strict=True)
    }


def rolled_prices(plan_json: bytes, shift: int) -> Prices:
    """A plan's own, on a later horizon. As in a version, the tail has none."""
    return {tie: [*row[shift:], *[None] * shift] for tie, row in stated_prices(plan_json).items()}


def with_prices(plan_json: bytes, prices: Prices) -> bytes:
    if not prices:
        return plan_json
    document = json.loads(plan_json) | {STATED_PRICES: prices}
    return json.dumps(document, separators=(",", ":")).encode()
