"""From the coordinator's terms to bid steps, and from a whole plan back to prices."""

from collections.abc import Sequence

import numpy as np

from tieline.area.engines.planner import Bids, WholePlan
from tieline.area.engines.search_settings import SearchSettings
from tieline.area.validator.findings import TOLERANCE_MW
from tieline.common.arrays import Floats
from tieline.solvers.problem import TieEnd
from tieline.solvers.relaxation import Terms

_STEPS = 5  # on each side of the target, each wider than the last by the same factor
# No real tie's flow can change by more, so a wider range is a way to write that it has no limit.
_WIDEST_MW = 20_000


class Bidding:
    """One call's terms, as a staircase of prices on each tie in each period.

    A bid knows only its own period, so it cannot state a tie's ramp. But the targets keep the
    ramps, and so does any plan that uses no more than half of the ramp that they leave spare into
    a period and out of it. Beyond that room there is one last step, at a deterrent price.
    """

    def __init__(
        self, ties: Sequence[TieEnd], terms: Terms, typical_price: float, settings: SearchSettings
    ) -> None:
        self._terms = terms
        low_mw, high_mw = limits_mw(ties, terms.targets_mw.shape[1])
        base_mw = terms.targets_mw.clip(low_mw, high_mw)
        usual_price = typical_price + np.abs(terms.multipliers)

        def side(sign: int, most_mw: Floats) -> tuple[Floats, Floats]:
            """The steps on one side of the base, from the nearest outward."""
            rooms = [_ramp_room_mw(tie, sign * mw) for tie, mw in zip(ties, base_mw, strict=True)]
            room_mw = np.minimum(np.reshape(rooms, base_mw.shape), most_mw).clip(max=_WIDEST_MW)
            confined = room_mw < most_mw
            with np.errstate(divide="ignore"):
                first_mw = (settings.first_step * usual_price / terms.tie_weights).clip(max=room_mw)
            grown = np.minimum(np.arange(_STEPS) / (_STEPS - 1 - confined[..., None]), 1)
            ends_mw = first_mw[..., None] ** (1 - grown) * room_mw[..., None] ** grown
            ends_mw[..., -1] = most_mw
            middles_mw = ends_mw - np.diff(ends_mw, prepend=0) / 2
            extra = terms.pin_prices[..., None] + terms.tie_weights[..., None] * middles_mw
            extra[..., -1] += confined * (settings.ramp_premium * usual_price + terms.pin_prices)
            prices = self._price_at(base_mw)[..., None] - sign * extra
            return base_mw[..., None] + sign * ends_mw, prices

        (below_mw, below), (above_mw, above) = (
            side(-1, base_mw - low_mw),
            side(1, high_mw - base_mw),
        )
        edges_mw = np.dstack([below_mw[..., ::-1], base_mw, above_mw])
        self.bids = Bids(edges_mw, np.dstack([below[..., ::-1], above]), base_mw)

    def prices(self, answer: WholePlan, *, has_network: bool) -> Floats:
        """What one more MW of export would cost the area, [tie, period].

        That lies between the prices of the last step that it took and of the first that it
        refused, whatever the engine says. If it says nothing, the ties are given one price as far
        as their ranges allow, because steps are coarse and a difference looks like congestion.
        """
        if not answer.exports_mw.size:
            return np.zeros_like(answer.exports_mw)
        least, most = self.bids.price_range(answer.exports_mw, TOLERANCE_MW)
        if answer.prices is not None:
            return answer.prices.clip(least, most)
        # The median of the ranges' ends is the price that is nearest to all of them together.
        offered = self._price_at(answer.exports_mw).clip(least, most).mean(axis=0)
        common = np.median([*least, *most, offered], axis=0)
        return common.clip(least, most) if has_network else np.broadcast_to(common, most.shape)

    def _price_at(self, exports_mw: Floats) -> Floats:
        """What the terms themselves pay for one more MW there."""
        terms = self._terms
        return -terms.multipliers - terms.tie_weights * (exports_mw - terms.targets_mw)


def without_ramps(tie: TieEnd) -> TieEnd:
    """The tie as an engine knows it: only by the exports that its ramps let it reach."""
    low_mw, high_mw = tie.minimum_mw, tie.maximum_mw
    if tie.ramp_mw is None:
        return tie
    # From any period to any other the flow can change by the sum of the ramps between them.
    passed_mw = np.cumsum(tie.ramp_mw)
    between_mw = np.abs(passed_mw - passed_mw[:, None])
    low_mw, high_mw = (low_mw - between_mw).max(axis=1), (high_mw + between_mw).min(axis=1)
    if tie.initial_mw is not None:
        low_mw = np.maximum(low_mw, tie.initial_mw - passed_mw)
        high_mw = np.minimum(high_mw, tie.initial_mw + passed_mw)
    high_mw = np.maximum(low_mw, high_mw)
    return TieEnd(tie.name, tie.bus, low_mw, high_mw, None, None, loss_share=tie.loss_share)


def limits_mw(ties: Sequence[TieEnd], periods: int) -> Floats:
    """The limits of every bid, [(least, most), tie, period]."""
    limits = [(tie.minimum_mw, tie.maximum_mw) for tie in map(without_ramps, ties)]
    return np.reshape(limits, (len(ties), 2, periods)).swapaxes(0, 1)


def _ramp_room_mw(tie: TieEnd, flow_mw: Floats) -> Floats:
    """How far each period's flow may rise, if its neighbours in time may fall by their own room."""
    room_mw = np.full(len(flow_mw), np.inf)
    if tie.ramp_mw is not None:
        room_mw[1:] = (tie.ramp_mw[1:] - np.diff(flow_mw)) / 2
        room_mw[:-1] = np.minimum(room_mw[:-1], (tie.ramp_mw[1:] + np.diff(flow_mw)) / 2)
    return room_mw.clip(min=0)
