"""The unit in which a solver counts money, so that no answer depends on the currency."""

from collections.abc import Iterable

import numpy as np

from tieline.solvers.problem import Unit

# HiGHS resolves costs to 1e-7. With a typical price at 100 it tells apart prices that differ by
# a billionth, and still has room for penalties a million times the price.
_TYPICAL_PRICE_IN_UNITS = 100
_WIDEST_SPREAD = 20


def typical_price(units: Iterable[Unit]) -> float | None:
    """Return the median cost of a MW at full output, or None if no unit has a cost."""
    prices = [abs(unit.curve_cost[-1]) / unit.maximum_mw for unit in units if unit.maximum_mw > 0]
    prices = [price for price in prices if price > 0]
    if not prices:
        return None
    # Where most units cost next to nothing, it is the others that set the prices.
    return float(max(np.median(prices), np.quantile(prices, 0.9, method="lower") / _WIDEST_SPREAD))


def money_unit(price: float | None) -> float:
    """Return the unit of money that suits a problem whose prices are about `price`."""
    return price / _TYPICAL_PRICE_IN_UNITS if price else 1.0
