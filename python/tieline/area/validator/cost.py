"""What a plan costs. Numbers such as (15) are equations of pglib-uc's MODEL.pdf."""

import math
from collections.abc import Iterator
from functools import lru_cache
from itertools import pairwise

import numpy as np

from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import OVERLOAD, RESERVE_SHORT, SHED, Plan, UnitPlan
from tieline.area.validator.stores import storage_cost
from tieline.common.arrays import Floats
from tieline.study.area_file import ThermalGenerator


def plan_cost(inputs: AreaInputs, plan: Plan) -> float:
    """Production, start-ups, stores and priced shortages, from `from_period` on."""
    start = inputs.brief.from_period
    others = shortage_cost(inputs, plan) + storage_cost(inputs, plan)
    return others + math.fsum(
        _production(generator, plan.thermal[name], start)
        + sum(_starts(generator, plan.thermal[name], start, inputs.rolled))
        for name, generator in inputs.file.thermal_generators.items()
    )


def shortage_cost(inputs: AreaInputs, plan: Plan) -> float:
    """Load shedding and reserve shortfall at the file's prices, from `from_period` on."""
    file, start = inputs.file, inputs.brief.from_period
    prices = {SHED: file.shedding_price, RESERVE_SHORT: file.reserve_shortfall_price}
    prices[OVERLOAD] = file.network.overload_price if file.network else None
    return math.fsum(
        (prices[name] or 0) * mw[start:].clip(min=0).sum() for name, mw in plan.shortage_mw.items()
    )


def _production(generator: ThermalGenerator, plan: UnitPlan, start: int) -> float:
    outputs = plan.output_mw[start:][plan.on[start:]]
    if outputs.size == 0:
        return 0.0
    points = tuple((point.mw, point.cost) for point in generator.piecewise_production)
    corners, costs, last_slope = _envelope(points)
    # A first point above the minimum, by rounding or in an unavailable unit, stands for it.
    along = outputs + max(corners[0] - generator.power_output_minimum, 0)
    beyond = np.maximum(along - corners[-1], 0)  # a curve that ends short gives no free energy
    factor = 1 if generator.cost_factor is None else generator.cost_factor[start:][plan.on[start:]]
    return float((factor * (np.interp(along, corners, costs) + last_slope * beyond)).sum())


@lru_cache(maxsize=4096)  # Every plan of an area has the same units.
def _envelope(points: tuple[tuple[float, float], ...]) -> tuple[Floats, Floats, float]:
    """(21)-(23) let a unit mix its points, so it pays their lower envelope: gift-wrap it.

    Return its corners in MW, their costs, and its last slope.
    """
    envelope = [min(points)]
    while ahead := [point for point in points if point[0] > envelope[-1][0]]:
        mw, cost = envelope[-1]
        envelope.append(min(((c - cost) / (x - mw), (x, c)) for x, c in ahead)[1])
    corners, costs = np.array(envelope).T.copy()
    last_slope = (costs[-1] - costs[-2]) / (corners[-1] - corners[-2]) if len(costs) > 1 else 0.0
    return corners, costs, last_slope


def _starts(
    generator: ThermalGenerator, plan: UnitPlan, start: int, rolled: bool
) -> Iterator[float]:
    stops: list[int] = []
    states = [generator.unit_on_t0, *plan.on.tolist()]
    if len(set(states)) == 1:  # Most units never switch.
        return
    for period, (was_on, on) in enumerate(pairwise(states)):
        if was_on and not on:
            stops.append(period)
        elif on and not was_on and period >= start:
            yield min(_open_categories(generator, period, stops, rolled))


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
