"""The data that a unit or a store had in each period: those of the last run that planned it.

The past is replayed with these, so a later file cannot rewrite it.
"""

from bisect import bisect_right
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from itertools import groupby
from math import inf
from operator import itemgetter
from typing import Any, Generic, NamedTuple, TypeVar

from tieline.area.model.gap_rules import Limits

Weights = tuple[tuple[str, float], ...]  # by name


class UnitData(NamedTuple):
    """A unit's, or a link's."""

    budgets: Weights  # what a MW uses of each in a period
    limits: Limits
    has_status: bool = True  # A link has none, nor has a generator that is not committable.

    def numbers(self) -> list[object]:
        return [self.budgets, *(None if x == inf else x for x in self.limits), self.has_status]

    @classmethod
    def of(cls, numbers: list[Any]) -> "UnitData":
        budgets, *mw, up_periods, down_periods, has_status = numbers
        powers: list[Any] = [inf if each is None else float(each) for each in mw]
        limits = Limits._make([*powers, int(up_periods), int(down_periods)])
        return cls(_weights(budgets), limits, bool(has_status))


# While the file lacks a unit, nothing keeps it on.
LEFT_OUT = UnitData((), Limits(0, 0, inf, inf))


class StoreData(NamedTuple):
    """Those that vary most come first, which keeps their text short."""

    inflow_mwh: float | None  # None if no file states it
    capacity_mwh: float
    loss: float = 0.0  # the share of its level that it loses in a period
    links: Weights = ()  # the MWh that it gains by a MW of each that charges or draws on it
    budgets: Weights = ()  # what a MWh of its level uses of each

    def numbers(self) -> list[object]:
        return [*self]

    @classmethod
    def of(cls, numbers: list[Any]) -> "StoreData":
        inflow_mwh, capacity_mwh, loss, links, budgets = numbers
        inflow_mwh = None if inflow_mwh is None else float(inflow_mwh)
        return cls(inflow_mwh, float(capacity_mwh), float(loss), _weights(links), _weights(budgets))


def _weights(pairs: list[Any]) -> Weights:
    return tuple((str(name), float(weight)) for name, weight in pairs)


D = TypeVar("D", bound=UnitData | StoreData)


@dataclass(frozen=True)
class Eras(Generic[D]):
    """The first reaches back for ever, and the last forward."""

    begins: Sequence[int]
    data: Sequence[D]

    @classmethod
    def of(cls, by_period: Iterable[tuple[int, D]]) -> "Eras[D]":
        eras = [next(alike) for _, alike in groupby(by_period, itemgetter(1))]
        return cls([period for period, _ in eras], [data for _, data in eras])

    def at(self, period: int) -> D:
        return self.data[self._index(period)]

    def then(self, later: "Eras[D]", period: int) -> "Eras[D]":
        """With those from a period on."""
        if self.begins[-1] < period and later.data == self.data[-1:]:  # as for most, in most runs
            return self
        kept = [each for each in zip(self.begins, self.data, strict=True) if each[0] < period]
        later = later.since(period)
        new = zip([period, *later.begins[1:]], later.data, strict=True)
        return Eras.of([*(kept or [(period - 1, self.data[0])]), *new])

    def since(self, period: int) -> "Eras[D]":
        first = self._index(period)
        return Eras(self.begins[first:], self.data[first:]) if first else self

    def seen_later(self, shift: int) -> "Eras[D]":
        return Eras([period - shift for period in self.begins], self.data)

    def _index(self, period: int) -> int:
        return max(bisect_right(self.begins, period) - 1, 0)

    def written(self) -> list[list[object]]:
        """Each has its first period, and its numbers up to the last that has changed."""
        text, before = [], list[object]()
        for period, data in zip(self.begins, self.data, strict=True):
            numbers = data.numbers()
            count = len(numbers)
            while before and count and numbers[count - 1] == before[count - 1]:
                count -= 1
            text.append([period, *numbers[:count]])
            before = numbers
        return text


def read_eras(text: list[list[Any]], kind: type[UnitData] | type[StoreData]) -> Eras[Any]:
    numbers, data = list[Any](), []
    for _, *changed in text:
        numbers = changed + numbers[len(changed) :]
        data.append(kind.of(numbers))
    return Eras([int(each[0]) for each in text], data)
