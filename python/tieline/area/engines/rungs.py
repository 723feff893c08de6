"""End prices from an engine that takes bids, by way of rungs: very narrow steps in those bids.

An engine that reports prices gets one rung, at the proposed price, so that it reports that one if
it can. Any other gets a ladder of them, and the rung at which its export stops shows its price.
"""

from typing import NamedTuple

import numpy as np

from tieline.area.engines.appraisal import REACH_MW
from tieline.area.engines.planner import Bids, WholePlan
from tieline.area.model.plan import Plan
from tieline.common.arrays import Floats

_ONE_RUNG_MW = 4e-4
# About 10 W. It is no round number, so that an engine which rounds its exports gives itself away.
_LADDER_RUNG_MW = 1.03e-5
_ROUNDED_MW = 1e-4
# A price under this share of the typical one is measured against that share.
_LEAST_SHARE = 0.2
# In typical prices. Rungs are 4% apart up to ten, and 8% apart beyond that and below zero.
_LEVELS = np.r_[np.arange(-4, 0, 0.08), np.arange(0, 4.6, 0.04), np.arange(4.6, 10, 0.08)]
# Small bids get up to four rungs for each of those, which shows a price to 1%. Large ones cannot,
# since each rung is a variable for the engine. See journal/bugs/kw9-prices-without-duals.md.
_FINEST, _MOST_FINE_RUNGS = 4, 50_000
# More lie around the proposal, and around the price that it last showed, as shares of those.
_NEAR_PROPOSAL, _NEAR_EARLIER = np.linspace(-0.0175, 0.0175, 8), np.linspace(-0.045, 0.045, 10)
_PROHIBITIVE = 3000  # in typical prices
# The widest range that the rungs may leave of a price which is stated, and of one which is rough
_EXACT_SHARE, _ROUGH_SHARE = 0.02, 0.09


class Shown(NamedTuple):
    """Prices, with NaN where they are not known so well."""

    exact: Floats
    rough: Floats  # They serve only to place the next call's rungs.


def _size(prices: Floats, typical: float) -> Floats:
    return np.asarray(np.hypot(prices, _LEAST_SHARE * typical))


def _ladders(ties: int, periods: int) -> Floats:
    """Each tie's rungs lie between the others', so the ties at one bus make a finer ladder."""
    parts = np.clip(_MOST_FINE_RUNGS // max(ties * periods * len(_LEVELS), 1), 1, _FINEST)
    places = (np.arange(parts * (len(_LEVELS) - 1)) + np.arange(ties)[:, None] / ties) / parts
    levels: Floats = np.interp(places, range(len(_LEVELS)), _LEVELS)
    return _LEAST_SHARE * np.sinh(levels)[:, None]


def bids_near(exports_mw: Floats, limits_mw: Floats, proposed: Floats, typical: float) -> Bids:
    """Offer to trade within reach of some exports at the proposal, and no further at any price."""
    low_mw, high_mw = np.minimum(limits_mw[0], exports_mw), np.maximum(limits_mw[1], exports_mw)
    near_mw = [(exports_mw + mw).clip(low_mw, high_mw) for mw in (-REACH_MW, REACH_MW)]
    far = _PROHIBITIVE * typical + np.abs(proposed)
    prices = np.dstack([proposed + far, proposed, proposed - far])
    return Bids(np.dstack([low_mw, *near_mw, high_mw]), prices, exports_mw)


def with_rungs(bids: Bids, proposed: Floats, typical: float, earlier: Floats | None) -> Bids:
    """Put each rung where its price belongs among the steps, which shrink to make room for it.

    An engine without prices has `earlier` ones, which may be NaN.
    """
    added, rung_mw = proposed[..., None], _ONE_RUNG_MW
    if earlier is not None:
        shown = np.where(np.isnan(earlier), proposed, earlier)[..., None]
        ladders = [
            added + _size(added, typical) * _NEAR_PROPOSAL,
            shown + _size(shown, typical) * _NEAR_EARLIER,
            np.zeros_like(added) + typical * _ladders(*proposed.shape),
        ]
        added, rung_mw = np.dstack(ladders), _LADDER_RUNG_MW
    prices = np.dstack([bids.prices, added])
    order = np.argsort(-prices, axis=-1, kind="stable")
    first = np.zeros((*proposed.shape, 1), int)
    steps = np.dstack([first, (order < bids.prices.shape[-1]).cumsum(axis=-1)])
    rungs = np.arange(steps.shape[-1]) - steps
    edges_mw = np.take_along_axis(bids.edges_mw, steps, axis=-1)
    low_mw, high_mw, ladder_mw = edges_mw[..., :1], edges_mw[..., -1:], added.shape[-1] * rung_mw
    along = (edges_mw - low_mw) / np.maximum(high_mw - low_mw, ladder_mw)
    edges_mw = edges_mw + (high_mw - low_mw > ladder_mw) * (rungs * rung_mw - along * ladder_mw)
    return Bids(edges_mw, np.take_along_axis(prices, order, axis=-1), bids.base_mw)


def shown_prices(
    bids: Bids, found: WholePlan, proposed: Floats, typical: float, *, has_network: bool
) -> Shown:
    """What a plan for bids with a ladder shows."""
    in_units = found.exports_mw / _ROUNDED_MW
    if np.allclose(in_units, in_units.round(), rtol=0, atol=1e-4):
        return Shown(*np.full((2, *proposed.shape), np.nan))
    least, most = bids.price_range(found.exports_mw, _LADDER_RUNG_MW / 4)
    if not has_network:  # A tie that is closed has no rungs, but the price of the others.
        least, most = np.broadcast_arrays(least.max(axis=0), most.min(axis=0), proposed)[:2]
    with np.errstate(invalid="ignore"):
        middle = (least + most) / 2
        width = np.abs(most - least) / _size(middle, typical)
        is_proposal = (
            np.abs(most - proposed) + np.abs(least - proposed) <= _size(proposed, typical) / 100
        )
    prices = np.where(is_proposal, proposed, middle)
    return Shown(*(np.where(width <= w, prices, np.nan) for w in (_EXACT_SHARE, _ROUGH_SHARE)))


def same_commitment(plan: Plan, other: Plan) -> bool:
    """An engine need not name its decisions, so any series that is all 0 or 1 counts as one."""
    pairs = [(1.0 * unit.on, 1.0 * other.thermal[name].on) for name, unit in plan.thermal.items()]
    for name in plan.series.keys() & other.series.keys():
        pair = plan.series[name].round(4), other.series[name].round(4)
        pairs += [pair] if np.isin(pair, (0, 1)).all() else []
    return all(np.array_equal(*pair) for pair in pairs)
