"""An area's unit commitment problem, in the form that solvers take it.

It covers only the periods that a run may change, numbered from 0. Initial conditions, and in an
intraday run the whole past, are already folded in. Numbers such as (15) are equations of
pglib-uc's MODEL.pdf.
"""

from collections.abc import Mapping
from dataclasses import dataclass, field, replace
from enum import IntEnum

import numpy as np

from tieline.common.arrays import Bools, Floats
from tieline.common.border import Border

NOISE_MW = 1e-3  # how far a solver may have left an earlier plan beyond a limit
MANY_STORES = 16
_A_STORE_OF_MANY = 6  # counts for at least so many units


class InfeasibleAreaError(Exception):
    """The area's data are well formed, but some unit or tie has no schedule at all."""


@dataclass(frozen=True)
class Startup:
    """One category of start-up cost. A start pays for the cheapest category open to it.

    A category is open in period t if `always_open[t]`, or if `opened_by_stop[t]` and the unit
    stopped (was first off) in a period s >= 0 with `min_lag <= t - s < max_lag`: (7) and (15).
    The coldest category is always open.
    """

    cost: float
    min_lag: int
    max_lag: int
    always_open: Bools
    opened_by_stop: Bools


@dataclass(frozen=True)
class Unit:
    """A thermal unit. Ramps apply to the output above the minimum, across starts and stops too."""

    name: str
    bus: int
    minimum_mw: float
    maximum_mw: float
    ramp_up_mw: float  # bounds the rise plus the reserve
    ramp_down_mw: float
    startup_limit_mw: float  # bounds output plus reserve in the first period on
    shutdown_limit_mw: float  # bounds output plus reserve in the last period on
    min_up_periods: int  # at least 1
    min_down_periods: int  # at least 1
    curve_mw: Floats  # output above the minimum, rising from 0 to maximum_mw - minimum_mw
    curve_cost: Floats  # the cost of a period at each of those outputs; convex
    startups: tuple[Startup, ...]
    initially_on: bool
    initial_mw: float  # total output in the period before 0; after a derating, above the maximum
    # Must-run, minimum times left over from before period 0, and the shut-down limit then.
    must_be_on: Bools
    must_be_off: Bools
    # A period, after 0, in which it stops whatever its shut-down limit and its ramp. The fields
    # above keep it on until then and off for its minimum down time, and count the stop.
    trips_at: int | None = None
    # [period]: caps output plus reserve. It lies between the minimum and the maximum, since
    # `must_be_off` covers the periods in which less is available.
    available_mw: Floats | None = None
    cost_factor: Floats | None = None  # [period]: multiplies `curve_cost`, and is not negative
    # If set, period 0 may follow on any running output from `initial_mw` up to this. If it is
    # off, a start in period 0 then stands for an earlier one, and has no start-up limit.
    initial_most_mw: float | None = None

    @property
    def initial_above_mw(self) -> tuple[float, float]:
        """The least and the most output above the minimum in the period before 0."""
        least = self.initial_mw - self.minimum_mw if self.initially_on else 0.0
        most_mw = self.initial_most_mw
        return least, least if most_mw is None else most_mw - self.minimum_mw


@dataclass(frozen=True)
class Renewable:
    """A generator that costs nothing and holds no reserve."""

    name: str
    bus: int
    minimum_mw: Floats
    maximum_mw: Floats


class Need(IntEnum):
    """What an area must cover in every period."""

    DEMAND = 0
    RESERVE = 1
    LINE_CAPACITY = 2  # Its relief, the sum of all lines' overloads, comes last and has no maximum.


@dataclass(frozen=True)
class Relief:
    """A linear way to cover part of a need at a price, such as shedding load.

    Solvers know only this form, so another such way needs no change to them. Relief of demand is
    spread over the buses by their shares of the load. It is an ordinary cost, and no shortfall.
    """

    name: str  # of its series in a plan
    need: Need
    maximum_mw: Floats
    price: float  # of a MW for a period


@dataclass(frozen=True)
class Quantity:
    """A variable of a component in each period. Its limits are finite."""

    minimum: Floats
    maximum: Floats
    price: Floats | float = 0.0  # of one for a period
    supply_mw: float = 0.0  # what one adds to the balance at its bus
    reserve_mw: float = 0.0  # and to the area's reserve
    bus: int = 0


@dataclass(frozen=True)
class Rule:
    """Bounds, in each period, a weighted sum of a component's quantities then and a period before.

    In period 0 the terms of `before` are left out: the limits allow for them.
    """

    now: Mapping[str, Floats | float]
    before: Mapping[str, Floats | float] = field(default_factory=dict)
    minimum: Floats | float = -np.inf
    maximum: Floats | float = np.inf


@dataclass(frozen=True)
class Component:
    """Anything linear, such as a store. It can keep its rules whatever the rest does.

    Solvers know only this form, so a new kind of component needs no change to them.
    """

    name: str
    quantities: Mapping[str, Quantity]
    rules: tuple[Rule, ...]


@dataclass(frozen=True)
class Line:
    """A line of the area's DC network."""

    from_bus: int
    to_bus: int
    reactance: float
    limit_mw: Floats
    in_service: Bools | None = None  # None if it always is
    emergency_limit_mw: Floats | None = None  # None if it is `limit_mw`
    # Its loss must leave the others within their emergency limits, unless it splits the network.
    is_contingency: bool = False
    shift_mw: Floats | None = None  # what a phase shift takes off its flow, at the same angles

    @property
    def limit_after_loss_mw(self) -> Floats:
        return self.limit_mw if self.emergency_limit_mw is None else self.emergency_limit_mw


@dataclass(frozen=True)
class TieEnd:
    """This area's end of a tie, signed as an export."""

    name: str
    bus: int
    minimum_mw: Floats
    maximum_mw: Floats
    ramp_mw: Floats | None
    initial_mw: float | None  # the export in the period before 0, if it is known
    reactance: float = 0.0  # zero for a controllable tie; only a central solve uses it
    loss_share: float = 0.0  # an export x takes x + loss_share * abs(x) from the bus
    shift_mw: Floats | None = None  # as for a line; only a central solve uses it

    def conducts(self) -> Bools:
        """The periods in which the tie obeys Kirchhoff's laws, and is in service."""
        return np.asarray(((self.minimum_mw != 0) | (self.maximum_mw != 0)) & (self.reactance != 0))


@dataclass(frozen=True)
class MarketFlows:
    """Linear functions of the dispatch, on which the coordinator sets terms as it does on exports.

    They are by_bus @ (the output at each bus, less the exports there) + by_tie @ exports.
    Either table has a third axis, of periods, if it is not the same in all.
    """

    by_bus: Floats  # [market flow, bus]; a MW that is spread like the load adds nothing
    by_tie: Floats  # [market flow, tie]


@dataclass(frozen=True)
class AreaProblem:
    """Meet `demand_mw` plus net export, and hold `reserve_mw`, at least cost."""

    periods: int
    demand_mw: Floats
    reserve_mw: Floats
    # [bus], or [bus, period] if they vary. An area without a network has one bus and no lines.
    load_share: Floats
    lines: tuple[Line, ...]
    units: tuple[Unit, ...]
    renewables: tuple[Renewable, ...]
    ties: tuple[TieEnd, ...]  # sorted by name
    reliefs: tuple[Relief, ...] = ()
    # If there are any, every table of terms or of exports has their rows after those of the ties.
    market_flows: MarketFlows | None = None
    components: tuple[Component, ...] = ()
    # With one, a lost flow also detours over ties, and they have emergency limits and can be lost.
    border: Border | None = None

    @property
    def has_branches(self) -> bool:
        """Whether it has lines, or ties that count as lines after a loss."""
        return bool(self.lines or self.border)

    @property
    def has_contingencies(self) -> bool:
        return bool(self.border) or any(line.is_contingency for line in self.lines)

    @property
    def size(self) -> float:
        """Units times periods. Many periods count for more, as ramps and stores link them."""
        stretch = max(self.periods / 48, 1)
        a_store = max(2 * (stretch - 1), _A_STORE_OF_MANY * self.has_many_stores)
        units = len(self.units) and len(self.units) + a_store * len(self.components)
        return units * self.periods * stretch

    @property
    def has_many_stores(self) -> bool:
        """Water values then tie all periods together. See journal/hydro-areas.md."""
        return len(self.components) >= MANY_STORES

    @property
    def load_shares(self) -> Floats:
        """[bus, period], or [bus, 1] if they do not vary."""
        return self.load_share.reshape(len(self.load_share), -1)

    @property
    def overload_price(self) -> float | None:
        return next((r.price for r in self.reliefs if r.need == Need.LINE_CAPACITY), None)


def without_costs(problem: AreaProblem) -> AreaProblem:
    """The same limits, for a question of what is possible."""
    units = tuple(
        replace(
            unit,
            curve_cost=np.zeros_like(unit.curve_cost),
            startups=tuple(replace(startup, cost=0.0) for startup in unit.startups),
        )
        for unit in problem.units
    )
    reliefs = tuple(replace(relief, price=0.0) for relief in problem.reliefs)
    components = tuple(
        replace(each, quantities={n: replace(q, price=0.0) for n, q in each.quantities.items()})
        for each in problem.components
    )
    return replace(problem, units=units, reliefs=reliefs, components=components)
