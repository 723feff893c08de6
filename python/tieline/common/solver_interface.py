"""All that an operator's own solver sees of Tieline, and all that Tieline sees of it.

Every series covers the open periods only, those that the run may change, numbered from 0.
"""

from abc import ABC, abstractmethod
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from datetime import datetime
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import ArrayLike

from tieline.common.arrays import Floats


@dataclass(frozen=True)
class Area:
    """What a solver is built from. It does not change during a run."""

    file: dict[str, Any]  # the area's file, with the scenario's patch applied
    ties: Sequence[str]  # the names of the area's ties
    periods: int  # how many are open
    from_period: int  # where the first of them is in the file's own series
    period_hours: float
    # The published plans' series before the first open period, so `past[name][-1]` is the latest
    # value. Empty if the run starts from the file's own initial conditions.
    past: Mapping[str, Floats]
    start: datetime | None = None  # when the first open period begins, in a study with times
    # Those of `ties` that can carry nothing. A tie that has been removed from the grid stays among
    # them while the horizon has its past flows, so the file need not know them.
    closed_ties: Sequence[str] = ()

    def series(self, value: ArrayLike) -> Floats:
        """The open periods of a series in the file, which is one number or one a period."""
        values, end = np.asarray(value, dtype=float), self.from_period + self.periods
        if values.ndim == 0:
            return np.full(self.periods, values)
        if values.ndim > 1 or len(values) < end or (len(values) > end and "start" not in self.file):
            raise ValueError(f"a series must have {end} periods for this run, not {len(values)}")
        return values[self.from_period : end]


class Charge(NamedTuple):
    """One linear constraint on the area's exports, with variables and costs of its own:

        sum(sign * export[tie][period] for tie, period, sign in exports) = target_mw + sum(blocks)

    Each block is a continuous variable between its two bounds that costs its price a MW. Together
    the charges are the ties' limits and ramps, the neighbours' prices and the run's penalty.
    """

    exports: Sequence[tuple[str, int, int]]  # tie, period, sign
    target_mw: float
    blocks: Sequence[tuple[float, float, float]]  # lowest MW, highest MW, price


@dataclass(frozen=True)
class Request:
    """Minimise the area's own cost plus the blocks' costs.

    Between the requests of one run only the charges' numbers change, not how many there are nor
    their `exports`. So a solver may keep its model, and start from its last basis.
    """

    charges: Sequence[Charge]
    fixed: Sequence[tuple[str, int, int]]  # decision, period, and the 0 or 1 that it must take
    whole: bool  # the other decisions must be 0 or 1; if not, they may be anything between


@dataclass(frozen=True)
class Solution:
    """The answer to a Request."""

    exports_mw: Mapping[str, ArrayLike]  # by tie; an import is negative
    plan: Mapping[str, ArrayLike]  # any named series, the decisions among them
    cost: float  # the area's own, without the charges
    gap: float  # proven: no solution's cost and charges are lower by more than this; 0 for an LP


@dataclass(frozen=True)
class Dispatch:
    """An integral solution, as it would be published."""

    exports_mw: Mapping[str, Floats]
    plan: Mapping[str, Floats]


class Solver(ABC):
    """An area's own model. `violations` and `cost` should share no code with `solve`."""

    typical_price: float
    """About what a MW costs for one period. A factor of ten either way is near enough."""

    decisions: Sequence[str] = ()
    """The series of the plan that must be 0 or 1. With these fixed or relaxed, all is convex."""

    @abstractmethod
    def __init__(self, area: Area) -> None:
        """Read the file, or raise ValueError or KeyError. Validating a study calls this too."""

    @abstractmethod
    def solve(self, request: Request) -> Solution | None:
        """Return the cheapest solution that can be found, or None if there is none."""

    @abstractmethod
    def violations(self, dispatch: Dispatch) -> Iterable[str]:
        """Say which of the area's own rules a dispatch breaks. It is published only if none."""

    @abstractmethod
    def cost(self, dispatch: Dispatch) -> float:
        """Return what a dispatch costs the area."""

    @classmethod  # noqa: B027
    def warm_up(cls) -> None:
        """Optional: import or license what is slow, before the worker says that it is ready."""
