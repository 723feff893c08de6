"""The one interface behind which every solver of an AreaProblem sits."""

from collections.abc import Callable
from dataclasses import dataclass, field, replace
from typing import NamedTuple, Protocol, runtime_checkable

import numpy as np
from numpy.typing import NDArray

from tieline.common.arrays import Bools, Floats

Fixings = NDArray[np.int8]
"""[unit, period]: ON, OFF or FREE. They apply on top of the units' own must-be-on and -off."""

FREE, OFF, ON = -1, 0, 1


class ImpossibleFixingsError(Exception):
    """Some unit has no schedule that obeys its fixings."""


# On such a scale a solver still resolves a price of 1, which is the run's until an area quotes one.
_HARMLESS_SCALE = 1e4


@dataclass(frozen=True)
class Terms:
    """What the coordinator adds to the area's cost. With exports x and d = x - targets_mw, it is

        sum(multipliers * x) + sum(tie_weights * d**2) / 2 + sum(net_weights * d.sum(0)**2) / 2
                             + sum(pin_price * abs(d))

    Tables are [tie, period], and `net_weights` is [period]. Weights may be zero.
    """

    targets_mw: Floats
    multipliers: Floats
    tie_weights: Floats
    net_weights: Floats
    pin_price: float | Floats  # one for all, or a table
    # The price of a MW of imbalance at a bus, either way, or of missing reserve. Allowing these
    # gives every call an answer; no plan that uses them is ever confirmed.
    shortfall_price: float
    # If given, these take the place of `tie_weights` and `pin_price`: a convex cost that is zero at
    # the target, and whose slope is step_slopes[tie, period, k] between edges k and k + 1.
    step_edges_mw: Floats | None = None
    step_slopes: Floats | None = None
    # A solver may charge this price for each MW by which a line comes within this margin of its
    # limit. The charge is part of the objective, and is no shortfall.
    line_margin_mw: float = 0
    line_margin_price: float = 0
    # The marginal costs are to be published. An objective that is within a solver's usual tolerance
    # can leave some of them several percent off.
    exact_prices: bool = False
    # [tie, period]: 1 where a tie with losses may only export, and -1 where it may only import.
    directions: Floats | None = None
    # Only the convex hull of the losses makes prices converge. But units that were decided on it
    # would count on burning a surplus. A solver may ignore this.
    may_burn: bool = True
    # A square is a kink out to its first breakpoint, which blurs the prices by the weight times
    # that. So a solver may bring the breakpoint nearer by this factor, at the cost of more of them.
    fineness: float = 1
    # The answer only guides the negotiation, so even an integral one need not be a plan.
    may_be_rough: bool = False

    def price_without_costs(self) -> float:
        """The scale of money of an area that has no costs of its own.

        A shortfall's price follows that of shedding, which may be billions. On that scale the
        prices that are traded would be lost in a solver's tolerance.
        """
        traded = max(np.abs(self.multipliers).max(initial=0), self.pin_prices.max(initial=0))
        if self.step_slopes is not None:
            traded = max(traded, np.abs(self.step_slopes).max(initial=0))
        return float(min(self.shortfall_price / 100, max(10 * traded, _HARMLESS_SCALE)))

    @property
    def pin_prices(self) -> Floats:
        return np.broadcast_to(self.pin_price, self.targets_mw.shape)

    def split(self, ties: int) -> tuple["Terms", "Terms"]:
        """Return the terms on the ties, and those on the market flows."""
        on_ties, on_market_flows = (
            replace(
                self,
                targets_mw=self.targets_mw[rows],
                multipliers=self.multipliers[rows],
                tie_weights=self.tie_weights[rows],
                pin_price=self.pin_prices[rows],
            )
            for rows in (slice(ties), slice(ties, None))
        )
        return on_ties, on_market_flows


def prices_only(multipliers: Floats, shortfall_price: float) -> Terms:
    """Return the terms under which `Relaxation.bound` is taken: no targets and no weights."""
    return Terms(
        targets_mw=np.zeros_like(multipliers),
        multipliers=multipliers,
        tie_weights=np.zeros_like(multipliers),
        net_weights=np.zeros(multipliers.shape[1]),
        pin_price=0,
        shortfall_price=shortfall_price,
    )


@dataclass(frozen=True)
class Solution:
    """An optimum of the relaxation. If every `on` is 0 or 1, it is a plan."""

    objective: float  # cost, shortfall and terms together
    cost: float  # production, start-ups, reliefs and components alone
    exports_mw: Floats  # [tie, period], within the ties' limits and ramps
    # [tie, period]: what one more MW of export would cost: the price at the tie's bus, without
    # the rent of the tie's limits or ramps.
    marginal_cost: Floats
    on: Floats  # [unit, period]
    output_mw: Floats  # [unit, period], minimum included
    reserve_mw: Floats  # [unit, period]
    renewable_mw: Floats  # [renewable, period]
    shortfall_mw: Floats  # [period]: all imbalance and missing reserve that no relief covers
    relief_mw: Floats = field(default_factory=lambda: np.zeros((0, 0)))  # [relief, period]
    quantities: Floats = field(default_factory=lambda: np.zeros((0, 0)))  # [quantity, period]
    burnt_mw: Floats | None = None  # [tie, period], beyond the true losses; None without losses
    # If the solver can tell: the commitment that each unit would choose at this optimum's prices
    # if nothing were fixed, [unit, period], and what it would gain by that, [unit].
    best_responses: Callable[[], tuple[Bools, Floats]] | None = None
    # If it can tell: the price of energy at each unit, [unit, period], and of reserve, [period].
    unit_prices: tuple[Floats, Floats] | None = None
    price_noise: float = 0.0  # a marginal cost that is smaller than this may as well be zero
    is_rough: bool = False  # it may miss its rows a little, and so is no plan even if integral
    work: float | None = None  # if the solver counts it: about how many numbers it went through


class Solver(Protocol):
    """Built from one AreaProblem. It keeps warm state, but no answer depends on earlier calls."""

    def solve(self, terms: Terms, fixings: Fixings) -> Solution:
        """Minimise cost plus terms. The squares may be approximated piecewise linearly."""
        ...


class Relaxation(Solver, Protocol):
    """A Solver that also proves bounds.

    One of your own, named by `tieline up --solver module:Class`, is built from an `AreaProblem`.
    Its `solve` must solve a convex relaxation, which is a feasible plan once every unit is fixed.
    It must allow for `problem.reliefs`, and return their amounts in `relief_mw`. Tieline still
    rounds and validates, but the run's gap bound is only as reliable as `bound`. Any exception
    counts as a failed call. `tieline conform` does not test it.
    """

    def bound(self, multipliers: Floats, shortfall_price: float) -> float:
        """Return a proven lower bound on cost + sum(multipliers * x), with nothing fixed."""
        ...


class Tangent(NamedTuple):
    """A plane under the area's cost: cost + sum(multipliers * x) >= bound, for every x."""

    multipliers: Floats
    bound: float


@runtime_checkable
class ProvesTangents(Protocol):
    """A Relaxation may also offer the bound that its last solve has already proven."""

    def tangent(self) -> Tangent | None:
        """Return it without optimising again. That solve must have had nothing fixed."""
        ...


@runtime_checkable
class HasTwins(Protocol):
    """A Relaxation may also pass its warm state on."""

    def twin(self) -> Relaxation:
        """Return another for the same problem. Neither is changed by the other's later solves."""
        ...
