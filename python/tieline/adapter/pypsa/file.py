"""A PyPSA network as an area's file: PyPSA's own lists, attribute names, units and defaults.

It has only what `rules.py` can check. Any other attribute is refused, never dropped in silence.
"""

from collections.abc import Iterator
from typing import Annotated, Any, Literal, Self

import numpy as np
from pydantic import (
    AfterValidator,
    Field,
    PlainValidator,
    TypeAdapter,
    ValidationInfo,
    model_validator,
)

from tieline.adapter import Area
from tieline.adapter.big_m import LARGEST_M
from tieline.adapter.pypsa.infinite import INFINITE, Ample, is_infinite
from tieline.common.arrays import Floats
from tieline.study.errors import FieldError
from tieline.study.fields import Amount, Count, Flag, Model, Name, Number, Positive, Series, Time
from tieline.study.measurements import InitialState
from tieline.study.outages import Outages
from tieline.study.statements import shedding_among

_SERIES: TypeAdapter[Floats] = TypeAdapter(Series)


def _open(value: Any, info: ValidationInfo) -> Floats:
    """The open periods of a series. In it null is PyPSA's NaN, which asks for nothing."""
    assert info.context
    area: Area = info.context["area"]
    items = value if isinstance(value, list) else [value]
    filled = [0 if item is None else item for item in items]
    _SERIES.validate_python(filled, context={"periods": len(items)})
    try:
        return area.series(value)
    except ValueError as error:
        raise FieldError(str(error)) from None


def _complete(series: Floats) -> Floats:
    if np.isnan(series).any():
        raise FieldError("must be a number in every period")
    return series


def _not_negative(series: Floats) -> Floats:
    if (series < 0).any():
        raise FieldError("must not be negative")
    return series


def _positive(series: Floats) -> Floats:
    if (series <= 0).any():
        raise FieldError("must be above 0")
    return series


ValuesOrGaps = Annotated[Floats, PlainValidator(_open)]
Values = Annotated[ValuesOrGaps, AfterValidator(_complete)]
Amounts = Annotated[Values, AfterValidator(_not_negative)]
Efficiencies = Annotated[Values, AfterValidator(_positive)]


def _default(value: float | None) -> Any:
    return Field(default=value, validate_default=True)


class Component(Model):
    """A member of one of PyPSA's lists."""


class Bus(Component):
    v_nom: Positive = 1


class Load(Component):
    bus: str
    p_set: Values = _default(0)


class Generator(Component):
    bus: str
    carrier: str = ""
    efficiency: ValuesOrGaps = _default(1)  # It matters only in a budget.
    p_nom: Amount = 0
    p_min_pu: Values = _default(0)
    p_max_pu: Values = _default(1)
    p_init: Number | None = None
    p_set: ValuesOrGaps = _default(None)
    marginal_cost: Values = _default(0)
    ramp_limit_up: ValuesOrGaps = _default(None)
    ramp_limit_down: ValuesOrGaps = _default(None)
    committable: Flag = False
    start_up_cost: Amounts = _default(0)
    shut_down_cost: Amounts = _default(0)
    stand_by_cost: Values = _default(0)
    min_up_time: Count = 0
    min_down_time: Count = 0
    up_time_before: Count = 1
    down_time_before: Count = 0
    ramp_limit_start_up: Amount | None = None
    ramp_limit_shut_down: Amount | None = None

    @model_validator(mode="after")
    def _check_size(self) -> Self:
        most_mw = self.p_nom * np.abs([self.p_min_pu, self.p_max_pu]).max()
        if self.committable and self.p_nom < INFINITE and most_mw > LARGEST_M:
            reason = "so that a solver could run it while it is off: give its real capacity"
            raise FieldError(f"lets a committable unit pass {LARGEST_M:,.0f} MW, {reason}", "p_nom")
        return self

    def ramps_pu(self) -> tuple[Floats, Floats]:
        """Up and down, while it runs. PyPSA takes a missing one for 1 if the switch has a limit."""
        up, down = self.ramp_limit_up, self.ramp_limit_down
        return (
            up if self.ramp_limit_start_up is None else np.nan_to_num(up, nan=1),
            down if self.ramp_limit_shut_down is None else np.nan_to_num(down, nan=1),
        )

    def switching_limits_pu(self) -> tuple[float, float]:
        """As it starts, and as it stops. PyPSA takes a missing one for 1."""
        start, stop = self.ramp_limit_start_up, self.ramp_limit_shut_down
        return 1 if start is None else start, 1 if stop is None else stop


class StorageUnit(Component):
    bus: str
    carrier: str = ""
    p_nom: Amount = 0
    p_min_pu: Values = _default(-1)
    p_max_pu: Values = _default(1)
    max_hours: Amount = 1
    efficiency_store: Amounts = _default(1)
    efficiency_dispatch: Efficiencies = _default(1)
    standing_loss: Amounts = _default(0)
    inflow: Amounts = _default(0)
    state_of_charge_initial: Amount = 0
    state_of_charge_set: ValuesOrGaps = _default(None)
    marginal_cost: Values = _default(0)
    marginal_cost_storage: Values = _default(0)
    spill_cost: Values = _default(0)
    p_set: ValuesOrGaps = _default(None)
    cyclic_state_of_charge: Flag = False

    @property
    def is_cyclic(self) -> bool:
        return self.cyclic_state_of_charge

    @property
    def set_mwh(self) -> Floats:
        return self.state_of_charge_set

    @property
    def range_mwh(self) -> tuple[Floats, Floats]:
        return np.zeros_like(self.inflow), np.full_like(self.inflow, self.p_nom * self.max_hours)


class Store(Component):
    bus: str
    carrier: str = ""
    e_nom: Amount = 0
    e_min_pu: Values = _default(0)
    e_max_pu: Values = _default(1)
    e_initial: Number = 0
    e_set: ValuesOrGaps = _default(None)
    standing_loss: Amounts = _default(0)
    marginal_cost: Values = _default(0)
    marginal_cost_storage: Values = _default(0)
    p_set: ValuesOrGaps = _default(None)
    e_cyclic: Flag = False

    @property
    def is_cyclic(self) -> bool:
        return self.e_cyclic

    @property
    def set_mwh(self) -> Floats:
        return self.e_set

    @property
    def range_mwh(self) -> tuple[Floats, Floats]:
        return self.e_nom * self.e_min_pu, self.e_nom * self.e_max_pu


class Line(Component):
    """`x` is in ohms. A negative one is a series capacitor."""

    bus0: str
    bus1: str
    x: Number
    s_nom: Amount = 0
    s_max_pu: Amounts = _default(1)
    v_ang_max: Amount | None = None

    @model_validator(mode="after")
    def _check(self) -> Self:
        if self.x == 0:
            raise FieldError("must not be zero", "x")
        return self

    def shift_radians(self) -> Floats:
        return np.zeros_like(self.s_max_pu)


class Transformer(Line):
    """`x` is per unit of its `s_nom`."""

    s_nom: Positive
    tap_ratio: Positive = 1
    phase_shift: Values = _default(0)

    def shift_radians(self) -> Floats:
        return np.radians(self.phase_shift)


class Link(Component):
    bus0: str
    bus1: str
    p_nom: Amount = 0
    p_min_pu: Values = _default(0)
    p_max_pu: Values = _default(1)
    efficiency: Values = _default(1)
    marginal_cost: Values = _default(0)
    p_init: Number | None = None
    p_set: ValuesOrGaps = _default(None)
    ramp_limit_up: ValuesOrGaps = _default(None)
    ramp_limit_down: ValuesOrGaps = _default(None)

    def ramps_pu(self) -> tuple[Floats, Floats]:
        return self.ramp_limit_up, self.ramp_limit_down


class GlobalConstraint(Component):
    """A budget, such as of emissions, from the file's first period to the horizon's end."""

    type: Literal["primary_energy", "operational_limit"] = "primary_energy"
    carrier_attribute: str = "co2_emissions"
    sense: Literal["<=", "==", ">="] = "=="
    constant: Number = 0

    def per_mwh(self, weight: float, efficiency: Floats) -> Floats:
        """By period, what a MWh of a generator's output counts."""
        return weight / efficiency ** (self.type == "primary_energy")


# PyPSA's name for the members of each list.
COMPONENTS = {
    "buses": "Bus",
    "loads": "Load",
    "generators": "Generator",
    "storage_units": "StorageUnit",
    "stores": "Store",
    "lines": "Line",
    "transformers": "Transformer",
    "links": "Link",
    "global_constraints": "GlobalConstraint",
}
# PyPSA's variables that make up the plan.
PLANNED_SERIES = {
    "generators": ("p", "status"),
    "storage_units": ("p_dispatch", "p_store", "state_of_charge", "spill"),
    "stores": ("p", "e"),
    "lines": ("s",),
    "transformers": ("s",),
    "links": ("p",),
}
_COUNTED_SERIES = {"generators": "p", "storage_units": "state_of_charge", "stores": "e"}


class NetworkFile(Model):
    """The whole file."""

    solver: str
    start: Time | None = None
    initial_state: InitialState | None = None
    # The consents are off as in study/area_file.py, which has the gains, reasons and journal
    # entries. Only the built-in solver makes offers, so `share_offers` gains nothing here.
    share_market_flows: bool = False
    share_equivalent: bool = False
    share_offers: bool = False
    standing_vote: bool = False  # as in study/area_file.py
    shedding: dict[str, Positive] | None = None  # see study/statements.py
    # As in adapter/model_file/solver.py, but a PyPSA area states its network and does not need it.
    single_bus: bool = False
    # The ties' reactances are in ohms at this voltage. By default it is that of their buses.
    tie_v_nom: Positive | None = None
    snapshot_hours: Positive = 1
    tie_bus: dict[str, str] = Field(default_factory=dict)
    # Each search for commitments ends at this proven relative gap, or after this time.
    mip_gap: Amount = 1e-4
    time_limit_s: Positive = 10

    recorded_outages: dict[Name, Outages] = Field(default_factory=dict)  # by `tieline outage`

    buses: dict[Name, Bus] = Field(min_length=1)
    loads: dict[Name, Load] = Field(default_factory=dict)
    generators: dict[Name, Generator] = Field(default_factory=dict)
    storage_units: dict[Name, StorageUnit] = Field(default_factory=dict)
    stores: dict[Name, Store] = Field(default_factory=dict)
    lines: dict[Name, Line] = Field(default_factory=dict)
    transformers: dict[Name, Transformer] = Field(default_factory=dict)
    links: dict[Name, Link] = Field(default_factory=dict)
    # For each carrier, the attributes that global constraints name, such as co2_emissions.
    carriers: dict[Name, dict[Name, Number]] = Field(default_factory=dict)
    global_constraints: dict[Name, GlobalConstraint] = Field(default_factory=dict)

    @classmethod
    def read(cls, area: Area) -> Self:
        file = cls.from_document(area.file, area=area)
        if abs(file.snapshot_hours - area.period_hours) > 1e-6:
            reason = f"is {file.snapshot_hours:g}, but a period has {area.period_hours:g} hours"
            raise FieldError(reason, "snapshot_hours")
        unplaced = (tie for tie in area.closed_ties if file.tie_bus.get(tie) not in file.buses)
        anywhere = dict.fromkeys(unplaced, next(iter(file.buses)))
        file = file.model_copy(update={"tie_bus": file.tie_bus | anywhere})
        for tie in area.ties:
            if file.tie_bus.get(tie) not in file.buses:
                raise FieldError("must name one of the buses", "tie_bus", tie)
        landings = {file.tie_bus[tie] for tie in area.ties if tie not in area.closed_ties}
        if file.single_bus and len(landings) > 1:
            raise FieldError("is true, but tie_bus puts the ties on several buses", "single_bus")
        file.shedding_mw()
        return file._with_finite_capacities(area)._with_angles_as_ratings()

    def _with_finite_capacities(self, area: Area) -> Self:
        if not (infinite := [each for each in self.components() if is_infinite(each[2])]):
            return self
        parts = [dict(component) for *_, component in self.components()]
        ample = Ample(parts, area.periods * area.period_hours, area.past)
        lists = {kind: dict(getattr(self, kind)) for kind in COMPONENTS}
        for kind, name, component in infinite:
            lists[kind][name] = ample.applied_to(component)
        return self.model_copy(update=lists)

    def _with_angles_as_ratings(self) -> Self:
        """A limit on a branch's angle is one on its flow. With a phase shift it must never bind."""
        lists: dict[str, dict[str, Line]] = {
            "lines": {**self.lines},
            "transformers": {**self.transformers},
        }
        for series, (branch, per_unit) in self.branches().items():
            kind, _, name = series.removesuffix("/s").partition("/")
            if branch.v_ang_max is not None and branch.s_nom:
                shift = np.abs(branch.shift_radians())
                most_pu = (np.radians(branch.v_ang_max) - shift) / abs(per_unit) / branch.s_nom
                if shift[most_pu < branch.s_max_pu].any():
                    reason = "is not supported where it can bind beside a phase_shift"
                    raise FieldError(reason, kind, name, "v_ang_max")
                rated = {"s_max_pu": np.minimum(branch.s_max_pu, most_pu), "v_ang_max": None}
                lists[kind][name] = branch.model_copy(update=rated)
        return self.model_copy(update=lists)

    def shedding_mw(self) -> dict[str, float]:
        """By the series of each generator that is load shedding, the MW in one unit."""
        series = {f"generators/{name}/p" for name in self.generators}
        return shedding_among({"shedding": self.shedding}, series) or {}

    def components(self) -> Iterator[tuple[str, str, Component]]:
        """Each one, after its list and its name."""
        for kind in COMPONENTS:
            for name, component in getattr(self, kind).items():
                yield kind, name, component

    def levels(self) -> dict[str, StorageUnit | Store]:
        """All that stores energy, by the series of its level."""
        units = {f"storage_units/{n}/state_of_charge": u for n, u in self.storage_units.items()}
        return {**units, **{f"stores/{name}/e": store for name, store in self.stores.items()}}

    def grid_buses(self) -> set[str]:
        """Those that have a tie, a line or a transformer."""
        branches = (*self.lines.values(), *self.transformers.values())
        return {*self.tie_bus.values(), *(bus for b in branches for bus in (b.bus0, b.bus1))}

    def branches(self) -> dict[str, tuple[Line, float]]:
        """By the series of its flow: each line and transformer, and its reactance per unit."""
        lines = {
            f"lines/{name}/s": (line, line.x / self.buses[line.bus0].v_nom ** 2)
            for name, line in self.lines.items()
        }
        return lines | {
            f"transformers/{n}/s": (t, t.x * t.tap_ratio / t.s_nom)
            for n, t in self.transformers.items()
        }

    def weight(self, constraint: GlobalConstraint, item: Generator | StorageUnit | Store) -> float:
        """That of a MWh in a constraint, before a generator's efficiency."""
        if constraint.type != "primary_energy":
            return float(item.carrier == constraint.carrier_attribute)
        return self.carriers.get(item.carrier, {}).get(constraint.carrier_attribute, 0)

    def counted(self, constraint: GlobalConstraint) -> Iterator[tuple[str, Component, float]]:
        """Each output or level that a constraint counts, its component, and a MWh's weight.

        As in PyPSA, cyclic storage does not count.
        """
        for kind, name, component in self.components():
            if isinstance(component, Generator) or (
                isinstance(component, StorageUnit | Store) and not component.is_cyclic
            ):
                weight = self.weight(constraint, component)
                if weight:
                    yield f"{kind}/{name}/{_COUNTED_SERIES[kind]}", component, weight

    @model_validator(mode="after")
    def _check_carriers(self) -> Self:
        for name, constraint in self.global_constraints.items():
            known = {"co2_emissions"}.union(*self.carriers.values())
            if constraint.type == "primary_energy" and constraint.carrier_attribute not in known:
                reason = "is an attribute of none of the carriers"
                raise FieldError(reason, "global_constraints", name, "carrier_attribute")
            for unit, generator in self.generators.items():
                if self.weight(constraint, generator) and not (generator.efficiency > 0).all():
                    raise FieldError("must be above 0", "generators", unit, "efficiency")
        return self

    @model_validator(mode="after")
    def _check_buses(self) -> Self:
        for kind, name, component in self.components():
            for field, bus in component:
                if field in ("bus", "bus0", "bus1") and bus not in self.buses:
                    raise FieldError(f"{bus!r} is not one of the buses", kind, name, field)
        return self
