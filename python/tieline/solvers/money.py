"""The unit in which a solver counts money, so that no answer depends on the currency."""

from collections.abc import Iterable

import numpy as np

from tieline.solvers.problem import Unit

# HiGHS resolves costs to 1e-7. With a typical price at 100 it tells apart prices that differ by
# a billionth, and still has room for penalties a million times the price.
_TYPICAL_PRICE_IN_UNITS = 100
# Some data give free units a token cost. One under this share of the price that the dearest quarter
# of the capacity exceeds counts as none.
_TOKEN_SHARE = 2e-4


def typical_price(units: Iterable[Unit]) -> float | None:
    """Return the median cost of a MW at full output, or None if no unit has a cost."""
    priced = [unit for unit in units if unit.maximum_mw > 0 and unit.curve_cost[-1] != 0]
    if not priced:
        return None
    sizes_mw = np.array([unit.maximum_mw for unit in priced])
    prices = np.abs([unit.curve_cost[-1] for unit in priced]) / sizes_mw
    dear = np.quantile(prices, 0.75, weights=sizes_mw, method="inverted_cdf")
    return float(np.median(prices[prices >= _TOKEN_SHARE * dear]))


def money_unit(price: float | None) -> float:
    """Return the unit of money that suits a problem whose prices are about `price`."""
    return price / _TYPICAL_PRICE_IN_UNITS if price else 1.0
