"""What a plan costs. Numbers such as (15) are equations of pglib-uc's MODEL.pdf."""

import math
from collections.abc import Iterator
from functools import lru_cache
from itertools import pairwise
from typing import NamedTuple

import numpy as np

from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import OVERLOAD, RESERVE_SHORT, SHED, Plan, UnitPlan
from tieline.area.validator.stores import storage_costs
from tieline.common.arrays import Floats
from tieline.study.area_file import ThermalGenerator


def plan_cost(inputs: AreaInputs, plan: Plan) -> float:
    """Production, start-ups, stores and priced shortages, from `from_period` on."""
    return math.fsum(period_costs(inputs, plan))


def period_costs(inputs: AreaInputs, plan: Plan) -> Floats:
    """The same by period. It is 0 before `from_period`."""
    costs: Floats = _shortage_costs(inputs, plan) + _thermal_costs(inputs, plan)
    costs += storage_costs(inputs, plan)
    costs[: inputs.brief.from_period] = 0
    return costs


def shortage_cost(inputs: AreaInputs, plan: Plan) -> float:
    """Load shedding and reserve shortfall at the file's prices, from `from_period` on."""
    return math.fsum(_shortage_costs(inputs, plan)[inputs.brief.from_period :])


def _shortage_costs(inputs: AreaInputs, plan: Plan) -> Floats:
    file = inputs.file
    prices = {SHED: file.shedding_price, RESERVE_SHORT: file.reserve_shortfall_price}
    prices[OVERLOAD] = file.network.overload_price if file.network else None
    costs = ((prices[name] or 0) * mw.clip(min=0) for name, mw in plan.shortage_mw.items())
    return sum(costs, np.zeros(inputs.brief.periods))


def _thermal_costs(inputs: AreaInputs, plan: Plan) -> Floats:
    start, generators = inputs.brief.from_period, list(inputs.file.thermal_generators.values())
    names = [*inputs.file.thermal_generators]
    plans = [inputs.as_it_was(name, plan.thermal[name]) for name in names]
    on = np.array([unit.on for unit in plans], bool).reshape(-1, inputs.brief.periods)
    was_on = np.column_stack([[g.unit_on_t0 for g in generators], on[:, :-1]]).astype(bool)
    running = np.flatnonzero(on[:, start:].any(axis=1)).tolist()
    if not running:
        return np.zeros(inputs.brief.periods)
    output_mw = np.array([plans[row].output_mw for row in running])
    production = _production([generators[row] for row in running], output_mw)
    costs: Floats = production.sum(axis=0, where=on[running])
    for row in np.flatnonzero((on & ~was_on)[:, start:].any(axis=1)).tolist():
        stops = inputs.real_stops(names[row])
        for period, cost in _starts(generators[row], plans[row], stops, start, inputs.rolled):
            costs[period] += cost
    return costs


def _production(generators: list[ThermalGenerator], output_mw: Floats) -> Floats:
    """What each unit would pay in each period if it ran."""
    curves = [_envelope(tuple((p.mw, p.cost) for p in g.piecewise_production)) for g in generators]
    segments = np.zeros((max(len(curve.segments) for curve in curves), 3, len(curves), 1))
    for row, curve in enumerate(curves):
        segments[: len(curve.segments), :, row, 0] = curve.segments
    # A first point above the minimum, by rounding or in an unavailable unit, stands for it.
    first_mw = np.array([curve.first_mw for curve in curves])
    along = output_mw + (first_mw - [g.power_output_minimum for g in generators]).clip(0)[:, None]
    costs: Floats = np.zeros_like(along)
    costs += np.array([curve.first_cost for curve in curves])[:, None]
    for from_mw, width_mw, slope in segments:
        costs += slope * np.minimum(np.maximum(along - from_mw, 0), width_mw)
    for row, generator in enumerate(generators):
        if generator.cost_factor is not None:
            costs[row] *= generator.cost_factor
    return costs


class _Curve(NamedTuple):
    first_mw: float
    first_cost: float
    segments: Floats  # rows of where each begins, its width and its slope


@lru_cache(maxsize=4096)  # Every plan of an area has the same units.
def _envelope(points: tuple[tuple[float, float], ...]) -> _Curve:
    """(21)-(23) let a unit mix its points, so it pays their lower envelope: gift-wrap it."""
    envelope = [min(points)]
    while ahead := [point for point in points if point[0] > envelope[-1][0]]:
        mw, cost = envelope[-1]
        envelope.append(min(((c - cost) / (x - mw), (x, c)) for x, c in ahead)[1])
    corners, costs = np.array(envelope, float).T
    segments = np.column_stack([corners[:-1], np.diff(corners), np.diff(costs) / np.diff(corners)])
    segments[-1:, 1] = np.inf  # A curve that ends short gives no free energy.
    return _Curve(*envelope[0], segments)


def _starts(
    generator: ThermalGenerator, plan: UnitPlan, stops: list[int], start: int, rolled: bool
) -> Iterator[tuple[int, float]]:
    states = [generator.unit_on_t0, *plan.on.tolist()]
    for period, (was_on, on) in enumerate(pairwise(states)):
        if was_on and not on:
            stops.append(period)
        elif on and not was_on and period >= start:
            yield period, min(_open_categories(generator, period, stops, rolled))


def _open_categories(
    generator: ThermalGenerator, period: int, stops: list[int], rolled: bool
) -> Iterator[float]:
    """The costs that a start in this period may choose from."""
    yield generator.startup[-1].cost
    for category, colder in pairwise(generator.startup):
        early = period < colder.lag - 1
        if early and period + generator.time_down_t0 < colder.lag:  # (7)
            yield category.cost
        by_stop = rolled or not early  # (7) looks only at the time off before the first horizon
        if by_stop and any(category.lag <= period - stop < colder.lag for stop in stops):  # (15)
            yield category.cost
