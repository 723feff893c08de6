"""What an explanation says. Prices are for a MWh, and None stands for what is not known."""

import math
from dataclasses import dataclass, field
from datetime import datetime


@dataclass(frozen=True)
class Marginal:
    """Something that can give a little more or less at just the price of its bus."""

    name: str
    # "thermal"; "reserve" for a thermal unit that would give up reserve; "renewable" for one that
    # is curtailed; "store"; "component" for a PyPSA store, link or budget; or "shedding".
    kind: str
    bus: str | None
    mw: float | None
    cost: float | None  # None if what it gives is worth what it could earn at another time or place


@dataclass(frozen=True)
class Binding:
    """A limit of the area's own network or model, or a shared one, that has been reached."""

    name: str
    kind: str  # "line", "contingency", "shared", or an LP or MPS file's "row" or "equation"
    limit_mw: float
    shadow_price: float | None  # what one more MW of it would save in an hour
    from_bus: str | None = None  # in the direction of the flow
    to_bus: str | None = None
    after_loss_of: str | None = None


@dataclass(frozen=True)
class TieState:
    """One of the area's ties."""

    tie: str
    neighbour: str
    export_mw: float
    price: float | None
    neighbours_price: float | None
    held_by: str | None  # "outage", "limit" or "ramp"
    congestion_income: float | None


@dataclass(frozen=True)
class Change:
    """A figure that differs from the other version's for the same time."""

    # In the files: "outage", "capacity", "demand", "reserve", "forecast", "import limit" or
    # "export limit". In the result: "shortage", "export", "thermal", "renewable", "store", "series"
    # or "price".
    kind: str
    name: str
    before: float
    after: float
    note: str | None = None  # "started" or "stopped"


@dataclass(frozen=True)
class Explanation:
    """Why an area's plan is as it is in one period."""

    period: int
    start: datetime | None
    ties: list[TieState]
    changes: list[Change] | None  # None if the other version does not cover the period
    price: float | None = None  # of more demand, spread over the buses as the load is
    reserve_price: float | None = None
    bus_prices: dict[str, float] = field(default_factory=dict)
    marginal: list[Marginal] = field(default_factory=list)
    binding: list[Binding] = field(default_factory=list)
    notes: list[str] = field(default_factory=list)


def figure(value: float) -> float:
    """Without a solver's noise, or the sign of a zero."""
    return float(f"{value:.7g}") + 0


def known(value: float) -> float | None:
    return None if math.isnan(value) else figure(value)
