"""A tie's congestion income. It rests on published figures alone, so both ends find the same."""

from typing import NamedTuple

import numpy as np

from tieline.area.explain.published import Border
from tieline.common.arrays import Floats


class Congestion(NamedTuple):
    """One number for each period. Money is NaN where power flows at an unknown price."""

    mwh: Floats  # at the tie's middle, with the tie's own sign
    loss_mwh: Floats
    loss_cost: Floats  # each half of the loss, at the price of the bus that supplies it
    income: Floats  # what the receiving bus pays, less what the sending bus is paid


def congestion(border: Border, period_hours: float) -> Congestion:
    """An end price is for a MWh at the middle, and so already allows for that end's loss."""
    mwh = period_hours * border.flow_mw
    share = np.sign(mwh) * border.tie.loss_factor / 2
    at_from, at_to = (np.where(mwh, end, 0) for end in (border.from_per_mwh, border.to_per_mwh))
    loss_cost = share * mwh * (at_from / (1 + share) + at_to / (1 - share))
    # Adding zero turns -0.0 into 0.0.
    return Congestion(mwh, 2 * share * mwh + 0, loss_cost + 0, mwh * (at_to - at_from) + 0)
