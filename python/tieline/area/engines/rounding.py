"""Rounding many units' commitments at once."""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from tieline.area.model.stretch import fractional
from tieline.common.arrays import Bools, Floats
from tieline.solvers.columns.fleet import Fleet, Masks, Prices
from tieline.solvers.columns.unit_dp import cheapest_schedules
from tieline.solvers.problem import Unit

_OVERRIDING_MW = 1e6  # as a minimum output, it makes any choice of output count for nothing


def rounded(units: Sequence[Unit], on: Floats, threshold: float) -> Bools:
    """Round the fractions above the threshold up and the others down, as far as the rules allow."""
    is_open, goes_up = fractional(on), np.array([idles_free(unit) for unit in units])[:, None]
    leaning = np.where(goes_up, 1, on - threshold)
    # Each unit gets a bus of its own, whose price pays it for being on where it leans that way.
    fleet = Fleet.of([_costless(unit) for unit in units], on.shape[1])
    fleet = fleet._replace(bus=np.arange(len(on)), minimum_mw=np.full(len(on), _OVERRIDING_MW))
    masks = Masks(is_open | (on > 0.5), is_open | (on < 0.5))
    prices = Prices(leaning, np.zeros(on.shape[1]))
    found, _ = cheapest_schedules(fleet, prices, masks, np.full(len(on), np.inf))
    states = on > 0.5
    states[found.unit] = found.on
    return states


def idles_free(unit: Unit) -> bool:
    """Such a unit is on by no more than its load, so a small fraction is no reason to stop it. If
    it is the marginal one, that would push the flows past a step in another area's costs."""
    starts_free = not any(startup.cost > 0 for startup in unit.startups)
    return bool(unit.minimum_mw == 0 and unit.curve_cost[0] <= 0 and starts_free)


def _costless(unit: Unit) -> Unit:
    startups = tuple(replace(startup, cost=0.0) for startup in unit.startups)
    return replace(unit, curve_cost=0 * unit.curve_cost, startups=startups)
