"""The shared limits that hold an area's ties, as far as the coordinator shows them."""

import math
from collections.abc import Sequence
from dataclasses import replace

from tieline.area.explain.facts import Binding, Explanation, figure, known
from tieline.v1.control_room_pb2 import GetDetailResponse
from tieline.v1.coordinator_pb2 import Grid, Limit

_REACHED_MW = 0.5


def with_shared_limits(so_far: Explanation, detail: GetDetailResponse, area: str) -> Explanation:
    """The dearest first. Those that also weigh ties that the reader is not shown are counted."""
    period, hidden = so_far.period, 0
    flows_mw = {flow.tie: flow.mw[period] for flow in detail.flows}
    prices = {price.limit: price.per_mwh[period] for price in detail.run.shadow_prices}
    own = {tie.name for tie in detail.grid.ties if area in (tie.from_area, tie.to_area)}
    reached = []
    for limit in detail.grid.limits:
        weights, limit_mw = _weights(limit, detail.grid, period), _at(limit.limit_mw, period)
        mw = sum(weight * flows_mw.get(tie, math.nan) for tie, weight in weights.items())
        price = prices.get(limit.name, math.nan)
        if own & weights.keys() and (price > 0 or mw >= limit_mw - _REACHED_MW):
            reached.append(Binding(limit.name, "shared", figure(limit_mw), known(price)))
        elif own & weights.keys() and math.isnan(mw):
            hidden += 1
    reached.sort(key=lambda limit: -(limit.shadow_price or 0))
    note = (
        f"Shared limits that may hold your ties, but weigh others' too and so are hidden: {hidden}."
    )
    notes = so_far.notes + [note] * bool(hidden)
    return replace(so_far, binding=so_far.binding + reached, notes=notes)


def _weights(limit: Limit, grid: Grid, period: int) -> dict[str, float]:
    """On the ties alone, since a net export is a sum of flows."""
    ties, areas = (
        {weight.name: _at(weight.series, period) for weight in weights}
        for weights in (limit.ties, limit.net_exports)
    )
    weights = {
        tie.name: ties.get(tie.name, 0) + areas.get(tie.from_area, 0) - areas.get(tie.to_area, 0)
        for tie in grid.ties
    }
    return {tie: weight for tie, weight in weights.items() if weight}


def _at(series: Sequence[float], period: int) -> float:
    return series[period if len(series) > 1 else 0]
