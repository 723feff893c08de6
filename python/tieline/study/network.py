"""An area's optional DC network."""

import math
from collections.abc import Iterable, Iterator
from itertools import compress
from typing import Annotated, Literal, Self

import numpy as np
from pydantic import (
    AfterValidator,
    Field,
    PlainValidator,
    ValidationInfo,
    field_validator,
    model_validator,
)

from tieline.common.arrays import Bools, Floats
from tieline.common.border import Border
from tieline.common.power_flow import SwitchedPowerFlow, topologies
from tieline.study.errors import FieldError
from tieline.study.fields import AmountSeries, Model, Number, Positive, Series, forbid, with_default

# Shares written with a few digits miss 1 slightly. The first bus takes up the difference.
SHARE_TOLERANCE = 1e-3
SMALLEST_REACTANCE = 1e-12
LARGEST_SHIFT_FACTOR = 1e9


def _flags(series: Floats) -> Floats:
    forbid((series != 0) & (series != 1), "is neither 0 nor 1")
    return series


def _contingencies(value: object) -> object:
    if value != "all" and not (isinstance(value, list) and {*map(type, value)} <= {str}):
        raise FieldError('must be a list of the names of lines and ties, or "all"')
    return value


class Line(Model):
    """A line. A negative reactance is a series capacitor."""

    from_bus: str = Field(alias="from")
    to_bus: str = Field(alias="to")
    reactance: Number
    limit_mw: AmountSeries
    emergency_limit_mw: AmountSeries | None = None  # after a contingency; by default `limit_mw`
    in_service: Annotated[Series, AfterValidator(_flags)] | None = None
    shift_degrees: Series | None = None

    @field_validator("emergency_limit_mw", mode="before")
    @classmethod
    def _default_to_the_limit(cls, value: object, info: ValidationInfo) -> object:
        return with_default(value, info.data.get("limit_mw", 0))

    @model_validator(mode="after")
    def _check(self) -> Self:
        if abs(self.reactance) < SMALLEST_REACTANCE:
            raise FieldError("must not be zero", "reactance")
        if self.from_bus == self.to_bus:
            raise FieldError("is the same bus as `from`", "to")
        return self


class Network(Model):
    """Buses and lines. Entries for generators or ties that no longer exist are ignored."""

    load_share: dict[str, Series]
    lines: dict[str, Line]
    base_mva: Positive | None = None  # on which the reactances are per unit
    generator_bus: dict[str, str] = Field(default_factory=dict)
    tie_bus: dict[str, str] = Field(default_factory=dict)
    contingencies: Annotated[list[str] | str, PlainValidator(_contingencies)] | None = None
    # For each MW, line and period. Without it no line may pass a limit, and a network that cannot
    # be made secure has the run refused. It is off because a line is then overloaded whenever that
    # is cheapest. Set it if a schedule with reported overloads is better than none. See
    # journal/network-security.md.
    overload_price: Positive | None = None

    @model_validator(mode="after")
    def _check(self) -> Self:
        totals = np.atleast_1d(np.sum(list(self.load_share.values()), axis=0))
        for period in np.flatnonzero(np.abs(totals - 1) > SHARE_TOLERANCE):
            when = f" in period {period}" if np.ptp(totals) else ""
            raise FieldError(f"must sum to 1, not {totals[period]:g}{when}", "load_share")
        for place, name in self.listed_ties():
            if name not in self.tie_bus:
                reason = f"{name!r} is not one of lines, nor a tie of tie_bus"
                raise FieldError(reason, "contingencies", place)
        for name, line in self.lines.items():
            if line.shift_degrees is not None and self.base_mva is None:
                raise FieldError(f"is needed, because line {name!r} has shift_degrees", "base_mva")
            self._check_bus(line.from_bus, "lines", name, "from")
            self._check_bus(line.to_bus, "lines", name, "to")
        self.check_connected()
        if any(line.reactance < 0 for line in self.lines.values()):
            self._check_solvable()
        return self

    def check_placed(
        self, table: Literal["generator_bus", "tie_bus"], names: Iterable[str]
    ) -> None:
        """Raise FieldError unless `table` puts each of `names` at one of the buses."""
        buses: dict[str, str] = getattr(self, table)
        for name in names:
            if name not in buses:
                raise FieldError("is missing", "network", table, name)
            self._check_bus(buses[name], "network", table, name)

    def with_closed_ties(self, names: Iterable[str]) -> Self:
        """A tie that can carry nothing needs no bus of its own, so it is put at the first."""
        placed = {name for name, bus in self.tie_bus.items() if bus in self.load_share}
        anywhere = dict.fromkeys(set(names) - placed, next(iter(self.load_share)))
        return self.model_copy(update={"tie_bus": self.tie_bus | anywhere})

    def on_base(self, base_mva: float) -> Self:
        """The same network with its reactances per unit on another base, unless either has none."""
        if not (base_mva and self.base_mva) or base_mva == self.base_mva:
            return self
        lines = {
            name: line.model_copy(update={"reactance": line.reactance * base_mva / self.base_mva})
            for name, line in self.lines.items()
        }
        return self.model_copy(update={"lines": lines, "base_mva": base_mva})

    def exact_shares(self) -> Floats:
        """[bus, period]. They sum to 1, since the first bus takes up the file's rounding."""
        shares = np.array(list(self.load_share.values()))
        shares[0] += 1 - shares.sum(axis=0)
        return shares

    def power_flow(self, border: Border | None = None) -> SwitchedPowerFlow:
        """Its buses and lines are in the order of the file, and any border's come after them."""
        index = {bus: number for number, bus in enumerate(self.load_share)}
        ends = [(index[line.from_bus], index[line.to_bus]) for line in self.lines.values()]
        reactances = [line.reactance for line in self.lines.values()]
        if border is None:
            tables = self.in_service(), self.shifts_mw()
            return SwitchedPowerFlow(len(index), ends, reactances, *tables)
        return SwitchedPowerFlow(
            len(index) + len(border.ties),
            [*ends, *border.ends],
            [*reactances, *border.reactances],
            np.vstack([self.in_service(), border.in_service]),
        )

    def in_service(self) -> Bools:
        """[line, period]."""
        closed = np.ones(self._shape, np.bool_)
        for index, line in enumerate(self.lines.values()):
            if line.in_service is not None:
                closed[index] = line.in_service
        return closed

    def shifts_mw(self) -> Floats:
        """[line, period]: what its phase shift takes off its flow, at the same angles."""
        shifts_mw = np.zeros(self._shape)
        for index, line in enumerate(self.lines.values()):
            if line.shift_degrees is not None and self.base_mva:
                shifts_mw[index] = self.base_mva * np.radians(line.shift_degrees) / line.reactance
        return shifts_mw

    def limits_mw(self) -> Floats:
        """[line, period]."""
        return np.reshape([line.limit_mw for line in self.lines.values()], self._shape)

    def emergency_limits_mw(self) -> Floats:
        """[line, period]."""
        both = ((line.limit_mw, line.emergency_limit_mw) for line in self.lines.values())
        return np.reshape([usual if own is None else own for usual, own in both], self._shape)

    def are_contingencies(self, names: Iterable[str]) -> Bools:
        """For lines, and for the area's ties that have a reactance."""
        listed = set(self.contingencies or ())
        return np.array([self.contingencies == "all" or name in listed for name in names], np.bool_)

    def listed_ties(self) -> Iterator[tuple[int, str]]:
        """The contingencies that are named but are no lines, each after its place in the list."""
        listed = self.contingencies if isinstance(self.contingencies, list) else ()
        return ((place, name) for place, name in enumerate(listed) if name not in self.lines)

    def cut_off_without(self, name: str, closed: Bools) -> list[str]:
        """The buses that only this one of the closed lines joins to the first. It is on a loop if
        there are none."""
        lines = compress(self.lines.items(), closed)
        return self._cut_off(line for other, line in lines if other != name)

    @property
    def _shape(self) -> tuple[int, int]:
        return len(self.lines), len(next(iter(self.load_share.values())))

    def _check_bus(self, bus: str, *path: str) -> None:
        if bus not in self.load_share:
            raise FieldError(f"{bus!r} is not a bus of load_share", *path)

    def check_connected(self) -> None:
        """Raise FieldError unless the lines in service join all the buses in every period."""
        for island in self._cut_off(self.lines.values()):
            first = next(iter(self.load_share))
            raise FieldError(f"are not connected: no path from {first!r} to {island!r}", "lines")
        for closed, periods in topologies(self.in_service()):
            beyond = () if closed.all() else self._cut_off(compress(self.lines.values(), closed))
            for name, line in compress(self.lines.items(), ~closed):
                if (line.from_bus in beyond) != (line.to_bus in beyond):
                    ends = f"{line.from_bus!r} to {line.to_bus!r}"
                    reason = f"is 0 in period {periods[0]}, which leaves no path from {ends}"
                    raise FieldError(reason, "lines", name, "in_service")

    def _cut_off(self, lines: Iterable[Line]) -> list[str]:
        """The buses that these lines do not join to the first."""
        neighbours: dict[str, set[str]] = {bus: set() for bus in self.load_share}
        for line in lines:
            neighbours[line.from_bus].add(line.to_bus)
            neighbours[line.to_bus].add(line.from_bus)
        frontier = [next(iter(neighbours))]
        while frontier:
            frontier.extend(neighbours.pop(frontier.pop(), ()))
        return list(neighbours)

    def _check_solvable(self) -> None:
        """Where reactances cancel but for rounding, a MW drives a vast flow round their loop."""
        probe_mw = np.random.default_rng(0).random((len(self.load_share), 1))
        probe_mw = np.tile(probe_mw / probe_mw.sum(), self.in_service().shape[1])
        try:
            flows_mw = self.power_flow().flows_mw
            gain = np.abs(flows_mw(probe_mw) - flows_mw(0 * probe_mw)).max()
        except RuntimeError:
            gain = math.inf
        if not gain < LARGEST_SHIFT_FACTOR:
            raise FieldError("have reactances that cancel, so no power flow exists", "lines")
