"""An area's optional DC network."""

import math
from collections.abc import Iterable
from typing import Literal, Self

import numpy as np
from pydantic import Field, model_validator

from tieline.common.power_flow import PowerFlow
from tieline.study.errors import FieldError
from tieline.study.fields import AmountSeries, Model, Number

# Shares written with a few digits miss 1 slightly. The first bus takes up the difference.
SHARE_TOLERANCE = 1e-3
SMALLEST_REACTANCE = 1e-12
LARGEST_SHIFT_FACTOR = 1e9


class Line(Model):
    """A line. A negative reactance is a series capacitor."""

    from_bus: str = Field(alias="from")
    to_bus: str = Field(alias="to")
    reactance: Number
    limit_mw: AmountSeries

    @model_validator(mode="after")
    def _check(self) -> Self:
        if abs(self.reactance) < SMALLEST_REACTANCE:
            raise FieldError("must not be zero", "reactance")
        if self.from_bus == self.to_bus:
            raise FieldError("is the same bus as `from`", "to")
        return self


class Network(Model):
    """Buses and lines. Entries for generators or ties that no longer exist are ignored."""

    load_share: dict[str, Number]
    lines: dict[str, Line]
    generator_bus: dict[str, str] = Field(default_factory=dict)
    tie_bus: dict[str, str] = Field(default_factory=dict)

    @model_validator(mode="after")
    def _check(self) -> Self:
        total = math.fsum(self.load_share.values())
        if abs(total - 1) > SHARE_TOLERANCE:
            raise FieldError(f"must sum to 1, not {total:g}", "load_share")
        for name, line in self.lines.items():
            self._check_bus(line.from_bus, "lines", name, "from")
            self._check_bus(line.to_bus, "lines", name, "to")
        self._check_connected()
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

    def power_flow(self) -> PowerFlow:
        """Its buses and lines are in the order of the file."""
        index = {bus: number for number, bus in enumerate(self.load_share)}
        ends = [(index[line.from_bus], index[line.to_bus]) for line in self.lines.values()]
        return PowerFlow(len(index), ends, [line.reactance for line in self.lines.values()])

    def cut_off_without(self, name: str) -> list[str]:
        """The buses that only this line joins to the first. It is on a loop if there are none."""
        return self._cut_off(line for other, line in self.lines.items() if other != name)

    def _check_bus(self, bus: str, *path: str) -> None:
        if bus not in self.load_share:
            raise FieldError(f"{bus!r} is not a bus of load_share", *path)

    def _check_connected(self) -> None:
        for island in self._cut_off(self.lines.values()):
            first = next(iter(self.load_share))
            raise FieldError(f"are not connected: no path from {first!r} to {island!r}", "lines")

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
        try:
            gain = np.abs(self.power_flow().flows_mw(probe_mw / probe_mw.sum())).max()
        except RuntimeError:
            gain = math.inf
        if not gain < LARGEST_SHIFT_FACTOR:
            raise FieldError("have reactances that cancel, so no power flow exists", "lines")
