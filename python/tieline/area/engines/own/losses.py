"""Ties' losses, for an operator's engine. See journal/stores-and-losses.md.

The engine is told nothing of them. What it takes for a tie's export is the *draw* at its bus: the
export plus this end's half of the loss. Each draw has one export, so no plan can burn energy.
"""

from collections.abc import Mapping, Sequence

import numpy as np

from tieline.area.engines.planner import Bids
from tieline.common.arrays import Floats
from tieline.common.solver_interface import Charge, Dispatch
from tieline.solvers.losses import loss_shares
from tieline.solvers.problem import NOISE_MW, TieEnd


class Losses:
    """Turns requests on exports into requests on draws, and the answers back."""

    def __init__(self, ties: Sequence[TieEnd]) -> None:
        self._ties, self._shares = ties, loss_shares(ties)
        self._share = {tie.name: tie.loss_share for tie in ties if tie.loss_share}

    def exports_mw(self, drawn_mw: Floats) -> Floats:
        return np.asarray(drawn_mw / (1 + self._shares * np.sign(drawn_mw)))

    def dispatch(self, exports_mw: Mapping[str, Floats], plan: Mapping[str, Floats]) -> Dispatch:
        drawn_mw = {tie: _drawn(mw, self._share.get(tie, 0)) for tie, mw in exports_mw.items()}
        return Dispatch(drawn_mw, plan)

    def bids(self, bids: Bids) -> tuple[Bids, float]:
        """Return those on the draws, and the most by which they may pay less than these."""
        if not self._share:
            return bids, 0.0
        stairs = [
            _staircase(bids.edges_mw[at], bids.prices[at], self._ties[at[0]].loss_share)
            for at in np.ndindex(bids.base_mw.shape)
        ]
        shape = *bids.base_mw.shape, -1
        edges_mw, prices = (np.reshape(each, shape) for each in zip(*stairs, strict=True))
        drawn = Bids(edges_mw, prices, _drawn(bids.base_mw, self._shares))
        return drawn, bids.earnings(bids.edges_mw[..., 0]) - drawn.earnings(edges_mw[..., 0])

    def end_prices(self, bus_prices: Floats, exports_mw: Floats, bids: Bids) -> Floats:
        """An idle tie's are a range, and the nearest to its bid is taken."""
        spread = self._shares * bus_prices
        offered = bus_prices.clip(*bids.price_range(exports_mw, NOISE_MW / 100))
        if_idle = (offered - bus_prices).clip(-np.abs(spread), np.abs(spread))
        is_idle = np.abs(exports_mw) < NOISE_MW
        return bus_prices + np.where(is_idle, if_idle, spread * np.sign(exports_mw))

    def charges(self, charges: list[Charge]) -> list[Charge]:
        """Each tie's own must come before the one on net export."""
        if not self._share:
            return charges
        targets_mw = {c.exports[0]: c.target_mw for c in reversed(charges) if len(c.exports) == 1}
        return [self._charge(charge, targets_mw) for charge in charges]

    def undercharged(self, multipliers: Floats, exports_mw: Floats) -> float:
        """Return by how much the charges for these multipliers alone favoured these exports."""
        total = 0.0
        for tie, price, mw in zip(self._ties, multipliers, exports_mw, strict=False):
            low_mw, high_mw = tie.minimum_mw, tie.maximum_mw
            least, drawn, most = _drawn(np.array([low_mw, mw, high_mw]), tie.loss_share)
            along = np.divide(drawn - least, most - least, out=0 * mw, where=most > least)
            beyond_mw = (mw - low_mw - along * (high_mw - low_mw)) * bool(tie.loss_share)
            total += float(price.clip(min=0) @ beyond_mw.clip(min=0))
        return total

    def _charge(self, charge: Charge, targets_mw: Mapping[tuple[str, int, int], float]) -> Charge:
        share = max(self._share.get(tie, 0) for tie, _, _ in charge.exports)
        if not share:
            return charge
        if len(charge.exports) > 1:  # A ramp or the net export, which must allow all that it did.
            blocks = [((1 + share) * low, (1 + share) * high, p) for low, high, p in charge.blocks]
            is_ramp = charge.exports[0][0] == charge.exports[1][0]
            lost_mw = (self._share.get(at[0], 0) * abs(targets_mw[at]) for at in charge.exports)
            return Charge(
                charge.exports, 0.0 if is_ramp else charge.target_mw + sum(lost_mw), blocks
            )
        lows_mw, highs_mw, prices = np.transpose(sorted(charge.blocks, key=lambda block: block[2]))
        edges_mw = charge.target_mw + lows_mw.sum() + np.append(0, (highs_mw - lows_mw).cumsum())
        edges_mw, paid = _staircase(edges_mw, -prices, share)
        target_mw = charge.target_mw + share * abs(charge.target_mw)
        below_mw, above_mw = np.diff([edges_mw.clip(max=target_mw), edges_mw.clip(min=target_mw)])
        columns = np.array([-below_mw, above_mw, -paid]).tolist()
        return Charge(charge.exports, target_mw, list(zip(*columns, strict=True)))


def _drawn(exports_mw: Floats, share: Floats | float) -> Floats:
    return exports_mw + share * np.abs(exports_mw)


def _staircase(edges_mw: Floats, prices: Floats, share: float) -> tuple[Floats, Floats]:
    """Restate falling prices for exports as prices for draws, with one more edge at zero.

    Negative prices would rise there, so they are levelled, to the earnings' concave hull.
    """
    at = int(np.searchsorted(edges_mw[1:-1], 0))
    edges_mw = np.insert(edges_mw, at + 1, np.clip(0, edges_mw[0], edges_mw[-1]))
    prices = np.append(prices[: at + 1] / (1 - share), prices[at:] / (1 + share))
    edges_mw = _drawn(edges_mw, share)
    if prices[at] < prices[at + 1]:
        from scipy.optimize import isotonic_regression  # which takes long to load

        widths_mw = np.diff(edges_mw).clip(min=1e-12)
        prices = isotonic_regression(prices, weights=widths_mw, increasing=False).x
    return edges_mw, prices
