"""From the coordinator's terms to bid steps, and from a whole plan back to prices."""

from collections.abc import Sequence

import numpy as np

from tieline.area.engines.planner import Bids, WholePlan
from tieline.area.engines.search_settings import SearchSettings
from tieline.area.validator.findings import TOLERANCE_MW
from tieline.common.arrays import Floats
from tieline.solvers.problem import TieEnd
from tieline.solvers.relaxation import Terms


class Bidding:
    """One call's terms, as a staircase of prices on each tie in each period.

    A bid knows only its own period, so it cannot state a tie's ramp. But the targets keep the
    ramps, and so does any plan that uses no more than half of the ramp that they leave spare into
    a period and out of it. Beyond that room there is one last step, at a deterrent price.
    """

    def __init__(
        self, ties: Sequence[TieEnd], terms: Terms, typical_price: float, settings: SearchSettings
    ) -> None:
        self._terms, shape = terms, (len(ties), 2, terms.targets_mw.shape[1])
        low_mw, high_mw = np.reshape([reachable_mw(tie) for tie in ties], shape).swapaxes(0, 1)
        base_mw = terms.targets_mw.clip(low_mw, high_mw)
        usual_price = typical_price + np.abs(terms.multipliers)

        def side(sign: int, most_mw: Floats) -> tuple[Floats, Floats]:
            """The steps on one side of the base, from the nearest outward."""
            rooms = [_ramp_room_mw(tie, sign * mw) for tie, mw in zip(ties, base_mw, strict=True)]
            room_mw = np.minimum(np.reshape(rooms, base_mw.shape), most_mw)
            with np.errstate(divide="ignore"):
                ladder_mw = np.multiply.outer(usual_price / terms.tie_weights, settings.bid_ladder)
            ends_mw = np.dstack([np.minimum(ladder_mw, room_mw[..., None]), most_mw])
            confined = room_mw < most_mw
            ends_mw[confined, -2] = room_mw[confined]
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
        self._deterrent = settings.ramp_premium * usual_price

    def prices(self, answer: WholePlan, *, has_network: bool) -> Floats:
        """What one more MW of export would cost the area, [tie, period].

        Without the engine's word for it, that lies between the prices of the last step that it
        took and of the first that it refused.
        """
        exports_mw, bids = answer.exports_mw, self.bids
        offered, at_mw = self._price_at(exports_mw), exports_mw[..., None]
        taken = bids.edges_mw[..., :-1] < np.minimum(at_mw, bids.edges_mw[..., 1:]) - TOLERANCE_MW
        refused = bids.edges_mw[..., 1:] > np.maximum(at_mw, bids.edges_mw[..., :-1]) + TOLERANCE_MW
        most = np.where(taken, bids.prices, np.inf).min(axis=-1, initial=np.inf)
        least = np.where(refused, bids.prices, -np.inf).max(axis=-1, initial=-np.inf)
        if answer.prices is not None:
            return answer.prices
        if has_network or not exports_mw.size:
            # A tie at a limit says little, so it is taken to be like the ties that say more.
            telling = most - least < self._deterrent
            mean = (offered.clip(least, most) * telling).sum(axis=0) / telling.sum(axis=0).clip(1)
            return np.where(telling | ~telling.any(axis=0), offered, mean).clip(least, most)
        one_price = offered.mean(axis=0).clip(least.max(axis=0), most.min(axis=0))
        return np.broadcast_to(one_price, exports_mw.shape)

    def _price_at(self, exports_mw: Floats) -> Floats:
        """What the terms themselves pay for one more MW there."""
        terms = self._terms
        return -terms.multipliers - terms.tie_weights * (exports_mw - terms.targets_mw)


def reachable_mw(tie: TieEnd) -> tuple[Floats, Floats]:
    """The tie's least and most export in each period, given its ramps and where it starts."""
    low_mw, high_mw = tie.minimum_mw.astype(float), tie.maximum_mw.astype(float)
    if tie.ramp_mw is None:
        return low_mw, high_mw
    # From any period to any other the flow can change by the sum of the ramps between them.
    passed_mw = np.cumsum(tie.ramp_mw)
    between_mw = np.abs(passed_mw - passed_mw[:, None])
    low_mw, high_mw = (low_mw - between_mw).max(axis=1), (high_mw + between_mw).min(axis=1)
    if tie.initial_mw is not None:
        low_mw = np.maximum(low_mw, tie.initial_mw - passed_mw)
        high_mw = np.minimum(high_mw, tie.initial_mw + passed_mw)
    return low_mw, np.maximum(low_mw, high_mw)


def _ramp_room_mw(tie: TieEnd, flow_mw: Floats) -> Floats:
    """How far each period's flow may rise, if its neighbours in time may fall by their own room."""
    room_mw = np.full(len(flow_mw), np.inf)
    if tie.ramp_mw is not None:
        room_mw[1:] = (tie.ramp_mw[1:] - np.diff(flow_mw)) / 2
        room_mw[:-1] = np.minimum(room_mw[:-1], (tie.ramp_mw[1:] + np.diff(flow_mw)) / 2)
    return room_mw.clip(min=0)
