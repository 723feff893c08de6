"""A small random power system, and the files that describe it.

Periods are counted from the start of the first horizon. A flow is positive from a tie's first end
to its second, whichever way round the files name them.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from datetime import UTC, datetime, timedelta
from math import inf
from random import Random
from typing import Any

PERIODS, PERIOD_HOURS = 6, 4
FORECAST_PERIODS = 30 * PERIODS
SHEDDING_PRICE, RESERVE_PRICE = 1000, 200
# A start is hot for this many periods after the minimum down time is over.
HOT_PERIODS = 2
EFFICIENCY = 0.9  # of a store, each way


@dataclass(frozen=True)
class UnitState:
    on: bool
    periods: int  # how long it has been on, or off
    mw: float = 0.0
    reserve_mw: float = 0.0


@dataclass(frozen=True)
class Measurement:
    """A unit's state, or a store's level, as a period begins."""

    period: int
    state: UnitState | None = None
    level_mwh: float = 0.0
    withdrawn: bool = False


@dataclass(frozen=True)
class Outlet:
    """Two like circuits from a unit's own bus to the rest of its area. Either may be lost."""

    limit_mw: float
    emergency_limit_mw: float  # under twice that
    has_both: tuple[int, ...]  # It repeats every day.

    def secure_mw(self, period: int) -> float:
        """The loss of a lone circuit would split the network, and so does not count."""
        return self.emergency_limit_mw if self.has_both[period % PERIODS] else self.limit_mw

    def lines(self, days: int) -> dict[str, Any]:
        limits = {"limit_mw": self.limit_mw, "emergency_limit_mw": self.emergency_limit_mw}
        line = {"from": "plant", "to": "town", "reactance": 0.1} | limits
        return {"first": line, "second": line | {"in_service": self.has_both * days}}


@dataclass(frozen=True)
class Unit:
    area: str
    minimum_mw: float
    maximum_mw: float
    ramp_mw: float
    switching_mw: float  # the most just after a start, and just before a stop
    up_periods: int
    down_periods: int
    must_run: bool
    price: float
    idle_cost: float
    hot_cost: float
    cold_cost: float
    initial: UnitState
    outages: tuple[range, ...] = ()
    removed: bool = False
    available_mw: tuple[float, ...] = ()  # These two repeat every day.
    cost_factor: tuple[float, ...] = ()
    outlet: Outlet | None = None

    def most_output_mw(self, period: int) -> float:
        return self.outlet.secure_mw(period) if self.outlet else inf

    def most_mw(self, period: int) -> float:
        return min([self.maximum_mw, *self.available_mw[period % PERIODS :][:1]])

    def factor(self, period: int) -> float:
        return self.cost_factor[period % PERIODS] if self.cost_factor else 1

    def entry(self, days: int) -> dict[str, Any]:
        on, periods = self.initial.on, self.initial.periods
        series = {"available_mw": self.available_mw, "cost_factor": self.cost_factor}
        return {field: day * days for field, day in series.items() if day} | {
            "must_run": int(self.must_run),
            "power_output_minimum": self.minimum_mw,
            "power_output_maximum": self.maximum_mw,
            "ramp_up_limit": self.ramp_mw,
            "ramp_down_limit": self.ramp_mw,
            "ramp_startup_limit": self.switching_mw,
            "ramp_shutdown_limit": self.switching_mw,
            "time_up_minimum": self.up_periods,
            "time_down_minimum": self.down_periods,
            "unit_on_t0": int(on),
            "power_output_t0": self.initial.mw,
            "time_up_t0": periods if on else 0,
            "time_down_t0": 0 if on else periods,
            "startup": [
                {"lag": self.down_periods, "cost": self.hot_cost},
                {"lag": self.down_periods + HOT_PERIODS, "cost": self.cold_cost},
            ],
            "piecewise_production": [
                {"mw": mw, "cost": self.idle_cost + self.price * mw}
                for mw in (0, 2000)  # It must be read at the actual output, whatever the minimum.
            ],
        }


@dataclass(frozen=True)
class Store:
    area: str
    charge_mw: float
    discharge_mw: float
    capacity_mwh: float
    initial_mwh: float  # and the least at the end of every horizon
    inflow_mw: tuple[float, ...]  # It repeats every day.
    holds_reserve: bool
    outages: tuple[range, ...] = ()
    removed: bool = False

    def entry(self, days: int) -> dict[str, Any]:
        fields = "charge_mw", "discharge_mw", "capacity_mwh", "initial_mwh", "holds_reserve"
        return {name: getattr(self, name) for name in fields} | {
            "inflow_mw": self.inflow_mw * days,
            "charge_efficiency": EFFICIENCY,
            "discharge_efficiency": EFFICIENCY,
        }


@dataclass(frozen=True)
class Tie:
    ends: tuple[str, str]
    lowest_mw: float
    highest_mw: float
    ramp_mw: float | None
    initial_mw: float
    swapped: bool = False
    outages: tuple[range, ...] = ()
    removed: bool = False
    loss_factor: float = 0.0

    @property
    def sign(self) -> int:
        return -1 if self.swapped else 1

    def outward(self, area: str) -> float:
        """What turns the flow into an area's export."""
        return (area == self.ends[0]) - (area == self.ends[1])

    def within(self, lowest_mw: float, highest_mw: float) -> "Tie":
        initial_mw = min(max(self.initial_mw, lowest_mw), highest_mw)
        return replace(self, lowest_mw=lowest_mw, highest_mw=highest_mw, initial_mw=initial_mw)

    def entry(self, periods: int | None) -> dict[str, Any]:
        """With a number of periods, its limits are lists of that length."""
        source, sink = self.ends[:: self.sign]
        limit_mw, reverse_limit_mw = (self.highest_mw, -self.lowest_mw)[:: self.sign]
        return {
            "from": source,
            "to": sink,
            "kind": "hvdc",
            "loss_factor": self.loss_factor,
            "limit_mw": [limit_mw] * periods if periods else limit_mw,
            "reverse_limit_mw": [reverse_limit_mw] * periods if periods else reverse_limit_mw,
            "flow_t0_mw": self.sign * self.initial_mw,
        } | ({} if self.ramp_mw is None else {"ramp_mw": self.ramp_mw})


@dataclass(frozen=True)
class Area:
    demand_mw: tuple[float, ...]
    reserve_mw: float
    prices_shortage: bool
    daily: bool = False  # Its file has no start, and one day's demand from midnight.

    def with_demand(self, demand_mw: Sequence[float]) -> "Area":
        days = len(demand_mw) // PERIODS
        return replace(
            self, demand_mw=(*demand_mw[:PERIODS],) * days if self.daily else (*demand_mw,)
        )


@dataclass(frozen=True)
class System:
    timed: bool
    areas: dict[str, Area]
    units: dict[str, Unit]
    ties: dict[str, Tie]
    limits_until: int | None = None  # the period at which the ties' limits run out
    stores: dict[str, Store] = field(default_factory=dict)
    position_mw: float | None = None  # a shared limit on the north's net export, either way
    standing_votes: bool = False
    # All that the gateways have acknowledged, in that order. No file of the study has them.
    measurements: dict[str, tuple[Measurement, ...]] = field(default_factory=dict)

    def with_measurement(self, name: str, new: Measurement) -> "System":
        """One for the same time stays, and counts again if its correction is withdrawn."""
        stated = self.measurements.get(name, ())
        others = (each for each in stated if replace(each, withdrawn=new.withdrawn) != new)
        return replace(self, measurements=self.measurements | {name: (*others, new)})

    def with_store(self, name: str, store: Store) -> "System":
        return replace(self, stores=self.stores | {name: store})

    def with_area(self, name: str, area: Area) -> "System":
        return replace(self, areas=self.areas | {name: area})

    def with_unit(self, name: str, unit: Unit) -> "System":
        return replace(self, units=self.units | {name: unit})

    def with_tie(self, name: str, tie: Tie) -> "System":
        return replace(self, ties=self.ties | {name: tie})

    def with_outages(self, name: str, outages: tuple[range, ...]) -> "System":
        if name in self.units:
            return self.with_unit(name, replace(self.units[name], outages=outages))
        if name in self.stores:
            return self.with_store(name, replace(self.stores[name], outages=outages))
        return self.with_tie(name, replace(self.ties[name], outages=outages))

    def outages(self) -> dict[str, tuple[range, ...]]:
        parts: dict[str, Unit | Store | Tie] = {**self.units, **self.stores, **self.ties}
        return {name: each.outages for name, each in parts.items()}

    def owner(self, name: str) -> str | None:
        """The area of a unit or a store. A tie is the coordinator's."""
        owned = self.units.get(name) or self.stores.get(name)
        return owned.area if owned else None

    def when(self, period: int) -> str:
        """A period as the commands and the files name it."""
        time = datetime(2090, 1, 1, tzinfo=UTC) + timedelta(hours=period * PERIOD_HOURS)
        return f"{time:%Y-%m-%dT%H:%M:%SZ}" if self.timed else str(period)

    def files(self) -> dict[str, dict[str, Any]]:
        start = {"start": self.when(0)} if self.timed else {}
        ties = {n: tie.entry(self.limits_until) for n, tie in self.ties.items() if not tie.removed}
        grid = {"periods": PERIODS, "period_minutes": 60 * PERIOD_HOURS, "areas": list(self.areas)}
        grid["limits"] = {
            name: {"net_exports": {"north": sign}, "limit_mw": self.position_mw}
            for name, sign in (("exports", 1), ("imports", -1))
            if self.position_mw
        }
        return {"grid.json": grid | {"ties": ties} | start} | {
            f"areas/{name}.json": self._area_file(name) | ({} if area.daily else start)
            for name, area in self.areas.items()
        }

    def lacks_limits(self, offset: int) -> bool:
        """Whether a horizon goes beyond the end of a tie's limits."""
        has_ties = not all(tie.removed for tie in self.ties.values())
        return has_ties and self.limits_until is not None and offset + PERIODS > self.limits_until

    def _area_file(self, name: str) -> dict[str, Any]:
        area = self.areas[name]
        demand_mw = area.demand_mw[:PERIODS] if area.daily else area.demand_mw
        days = len(demand_mw) // PERIODS
        prices = {"shedding_price": SHEDDING_PRICE, "reserve_shortfall_price": RESERVE_PRICE}
        return {
            "time_periods": len(demand_mw),
            "demand": demand_mw,
            "reserves": area.reserve_mw,
            "standing_vote": self.standing_votes,
            "thermal_generators": {
                label: unit.entry(days)
                for label, unit in self.units.items()
                if unit.area == name and not unit.removed
            },
            "storage": {
                label: store.entry(days)
                for label, store in self.stores.items()
                if store.area == name and not store.removed
            },
            **self._network(name, days),
        } | (prices if area.prices_shortage else {})

    def _network(self, area: str, days: int) -> dict[str, Any]:
        if not (outlet := self.units[f"{area}-base"].outlet):
            return {}
        plants: dict[str, Unit | Store] = {**self.units, **self.stores}
        names = [name for name, each in plants.items() if each.area == area and not each.removed]
        network = {
            "load_share": {"town": 1, "plant": 0},
            "lines": outlet.lines(days),
            "contingencies": "all",
            "generator_bus": {n: "plant" if n == f"{area}-base" else "town" for n in names},
            "tie_bus": {name: "town" for name, tie in self.ties.items() if area in tie.ends},
        }
        return {"network": network}


def random_system(rng: Random) -> System:
    """Prices differ enough to push the ties against their ramps, and the demand swings enough to
    make the slow units want to start and stop sooner than they may."""
    names = ["north", "south", "west"][: rng.choice([2, 2, 3])]
    timed, prices_shortage = rng.random() < 0.9, rng.random() < 0.7
    areas, units = {}, {}
    for name, level in zip(names, rng.sample([10, 25, 45], len(names)), strict=True):
        demand_mw = _swinging_demand(rng, FORECAST_PERIODS if timed else PERIODS)
        areas[name] = Area(demand_mw, rng.choice([0, 0, 30]), prices_shortage)
        units[f"{name}-base"] = _slow_unit(rng, name, level, must_run=rng.random() < 0.25)
        units[f"{name}-mid"] = _slow_unit(rng, name, level + 15, must_run=False)
        units[f"{name}-peak"] = _flexible_unit(name, rng.choice([450, 700]), 2 * level + 40)
    pairs = [("north", "south"), ("north", "south")][: rng.choice([1, 2])]
    if "west" in names:
        pairs = [("north", "south"), ("south", "west"), ("west", "north")][: rng.choice([2, 3])]
    ties = {f"tie-{number}": _ramped_tie(rng, ends) for number, ends in enumerate(pairs)}
    if rng.random() < 0.5:
        areas["south"] = replace(areas["south"], daily=True).with_demand(areas["south"].demand_mw)
    start_mw = abs(sum(tie.outward("north") * tie.initial_mw for tie in ties.values()))
    position_mw = 80 if start_mw < 45 else None  # in about two chains of five
    return System(timed, areas, units, ties, position_mw=position_mw)


def with_real_features(system: System, rng: Random) -> System:
    """Adds stores, losses, deratings and fuel prices."""

    def day(low: float, high: float) -> tuple[float, ...]:
        return tuple(round(rng.uniform(low, high), 2) for _ in range(PERIODS))

    for area in system.areas:
        charge_mw, most_inflow_mw = rng.choice([(60, 0), (40, 10), (0, 40)])
        store = Store(area, charge_mw, 70, 900, 400, day(0, most_inflow_mw), rng.random() < 0.5)
        system = system.with_store(f"{area}-store", store)
        unit = system.units[name := f"{area}-peak"]
        available_mw = day(0.8 * unit.maximum_mw, 1.1 * unit.maximum_mw)
        system = system.with_unit(name, replace(unit, available_mw=available_mw))
        unit = system.units[name := f"{area}-mid"]
        system = system.with_unit(name, replace(unit, cost_factor=day(0.5, 1.5)))
    for name, tie in system.ties.items():
        system = system.with_tie(name, replace(tie, loss_factor=rng.choice([0, 0.02, 0.1])))
    return system


def with_contingencies(system: System, rng: Random) -> System:
    for area in system.areas:
        unit = system.units[name := f"{area}-base"]
        has_both = tuple(int(rng.random() < 0.7) for _ in range(PERIODS))
        outlet = Outlet(unit.minimum_mw + 70, unit.minimum_mw + 95, has_both)
        system = system.with_unit(name, replace(unit, outlet=outlet))
    return system


def _swinging_demand(rng: Random, periods: int) -> tuple[float, ...]:
    demand_mw: list[float] = []
    while len(demand_mw) < periods:
        level_mw = rng.uniform(280, 680)
        demand_mw += [round(level_mw + rng.uniform(-20, 20), 1) for _ in range(rng.randint(1, 4))]
    return tuple(demand_mw[:periods])


def _slow_unit(rng: Random, area: str, price: float, *, must_run: bool) -> Unit:
    minimum_mw = rng.choice([40, 60, 90])
    maximum_mw = minimum_mw + rng.choice([100, 150, 200])
    on = must_run or rng.random() < 0.6
    mw = minimum_mw + rng.choice([0, 30, 70]) if on else 0
    hot_cost = rng.choice([0, 300, 1500])
    return Unit(
        area=area,
        minimum_mw=minimum_mw,
        maximum_mw=maximum_mw,
        ramp_mw=rng.choice([30, 50, 80]),
        switching_mw=minimum_mw + rng.choice([0, 20, 60]),
        up_periods=rng.randint(2, 8),
        down_periods=rng.randint(2, 8),
        must_run=must_run,
        price=price + rng.randint(0, 9),
        idle_cost=rng.choice([0, 1000, 4000]),
        hot_cost=hot_cost,
        cold_cost=hot_cost + rng.choice([200, 2000]),
        initial=UnitState(on, rng.randint(1, 9), mw),
    )


def _flexible_unit(area: str, mw: float, price: float) -> Unit:
    return Unit(area, 0, mw, mw, mw, 1, 1, True, price, 0, 0, 0, UnitState(True, 9))


def _ramped_tie(rng: Random, ends: tuple[str, str]) -> Tie:
    lowest_mw, highest_mw = -rng.choice([100, 150, 250]), rng.choice([100, 150, 250])
    return Tie(ends, lowest_mw, highest_mw, rng.choice([15, 25, 41.119]), rng.randint(-100, 100))
