"""The coordinator's terms and the ties' limits, as bid curves that any linear solver can take.

The public interface calls a bid curve a `Charge`, and its bid steps `blocks`.
The squares of `Terms` are interpolated between breakpoints that double away from the target, as
they are for the built-in solvers.
"""

from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence

import numpy as np
from numpy.typing import ArrayLike

from tieline.area.validator.findings import TOLERANCE_MW
from tieline.common.arrays import Floats
from tieline.common.solver_interface import Charge
from tieline.solvers.penalty import FIRST_BREAKPOINT_MW
from tieline.solvers.problem import TieEnd
from tieline.solvers.relaxation import Terms

_WIDEST_MARKET_FLOW_MW = 1e5  # it has no limit
_LEAST_DOUBLINGS = 7  # An appraisal needs the steps, even on a tie that is closed.


def bid_curves_for(
    ties: Sequence[TieEnd], terms: Terms, market_flows: Collection[str] = ()
) -> list[Charge]:
    """Each tie's and market flow's curve in each period; those on net export; then the ramps."""
    if not ties:
        return []
    names, real = [tie.name for tie in ties], slice(len(ties))
    widest_mw = np.full((len(market_flows), terms.targets_mw.shape[1]), _WIDEST_MARKET_FLOW_MW)
    low_mw = np.array([*(tie.minimum_mw for tie in ties), *-widest_mw])
    high_mw = np.array([*(tie.maximum_mw for tie in ties), *widest_mw])
    targets_mw = terms.targets_mw.clip(low_mw, high_mw)
    curves: list[Charge] = []
    for row, name in enumerate([*names, *market_flows]):
        ranges = low_mw[row], targets_mw[row], high_mw[row]
        prices = terms.multipliers[row], terms.tie_weights[row], terms.pin_prices[row]
        curves += _on_sum([name], *ranges, *prices)
    ranges = low_mw[real].sum(axis=0), targets_mw[real].sum(axis=0), high_mw[real].sum(axis=0)
    curves += _on_sum(names, *ranges, 0, terms.net_weights, 0)
    return curves + [curve for tie in ties for curve in _ramps(tie)]


def _on_sum(
    names: list[str],
    low_mw: Floats,
    target_mw: Floats,
    high_mw: Floats,
    price: ArrayLike,
    weight: Floats,
    pin_price: ArrayLike,
) -> Iterator[Charge]:
    """Charge price * d + weight * d**2 / 2 + pin_price * abs(d) for d = the sum - target_mw."""
    doublings = np.ceil(
        np.log2(max((high_mw - low_mw).max() / FIRST_BREAKPOINT_MW, 2**_LEAST_DOUBLINGS))
    )
    breakpoints_mw = np.append(0, FIRST_BREAKPOINT_MW * 2 ** np.arange(doublings + 1))[:, None]
    slopes = weight * (breakpoints_mw[:-1] + breakpoints_mw[1:]) / 2 + pin_price
    above_mw = np.diff(np.minimum(breakpoints_mw, high_mw - target_mw), axis=0)
    below_mw = np.diff(np.minimum(breakpoints_mw, target_mw - low_mw), axis=0)
    zero = np.zeros_like(slopes)
    steps = np.hstack([[zero, above_mw, price + slopes], [-below_mw, zero, price - slopes]])
    for period, columns in enumerate(steps.transpose(2, 0, 1).tolist()):
        exports = [(name, period, 1) for name in names]
        yield Charge(exports, float(target_mw[period]), list(zip(*columns, strict=True)))


def _ramps(tie: TieEnd) -> Iterator[Charge]:
    for period, ramp_mw in enumerate([] if tie.ramp_mw is None else tie.ramp_mw.tolist()):
        free = [(-ramp_mw, ramp_mw, 0.0)]
        if period:
            yield Charge([(tie.name, period, 1), (tie.name, period - 1, -1)], 0.0, free)
        elif tie.initial_mw is not None:
            yield Charge([(tie.name, 0, 1)], tie.initial_mw, free)


def breaches(curves: Iterable[Charge], exports_mw: Mapping[str, Floats]) -> Iterator[str]:
    """Describe each limit or ramp that the exports break."""
    for curve in curves:
        low_mw, high_mw, _ = map(sum, zip(*curve.blocks, strict=True))
        deviation_mw = float(_deviation_mw(curve, exports_mw))
        if (excess_mw := max(low_mw - deviation_mw, deviation_mw - high_mw)) > TOLERANCE_MW:
            (tie, period, _), rule = curve.exports[0], "limit" if curve.blocks[1:] else "ramp"
            yield f"tie {tie} exceeds its {rule} by {excess_mw:,.3f} MW in open period {period}"


def amount_due(curves: Iterable[Charge], exports_mw: Mapping[str, Floats]) -> Floats:
    """The least that the steps can cost. Each tie's exports are [period] or [period, solution]."""
    due = np.zeros(())
    for curve in curves:
        low_mw, high_mw, prices = np.transpose(curve.blocks)
        # On either side of the target, the steps fill in their order.
        starts_mw = np.where(high_mw > 0, high_mw.cumsum() - high_mw, low_mw.cumsum() - low_mw)
        beyond_mw = _deviation_mw(curve, exports_mw)[..., None] - starts_mw
        due = due + beyond_mw.clip(low_mw, high_mw) @ prices
    return due


def _deviation_mw(curve: Charge, exports_mw: Mapping[str, Floats]) -> Floats:
    """What the curve's steps must add up to."""
    flow_mw = sum(sign * exports_mw[tie][period] for tie, period, sign in curve.exports)
    return np.asarray(flow_mw - curve.target_mw)
