"""What an own solver offers if its model is a matrix with named rows."""

from collections.abc import Mapping
from typing import NamedTuple, Protocol, runtime_checkable

from tieline.common.arrays import Floats
from tieline.common.solver_interface import Dispatch


class PricedRow(NamedTuple):
    """A row whose dual is not zero."""

    name: str
    period: int  # the last of its variables', counted from the first open one
    is_equation: bool
    limit: float
    dual: float  # what raising the limit by one would add to the cost


@runtime_checkable
class PricesRows(Protocol):
    """The series cover the open periods, and prices are for a MW in one period."""

    def priced_rows(self, dispatch: Dispatch, end_prices: Mapping[str, Floats]) -> list[PricedRow]:
        """Return duals that agree with the end prices, with the plan's whole numbers fixed."""
        ...
