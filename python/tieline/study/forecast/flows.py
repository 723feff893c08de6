"""A schedule of the user's own: a table with a column of MW for each tie."""

from collections.abc import Iterable
from dataclasses import dataclass
from datetime import datetime, timedelta
from typing import Self

from tieline.study.documents import Source
from tieline.study.errors import InputError
from tieline.study.fields import LARGEST_NUMBER, MOST_PERIODS
from tieline.study.forecast.patch import Axis, read_changes
from tieline.study.forecast.sheet import Notation
from tieline.study.times import time_text


@dataclass(frozen=True)
class StatedFlows:
    """Signed as in grid.json."""

    source: str
    axis: Axis
    mw: dict[str, dict[int, float]]  # by tie and period

    @classmethod
    def read(
        cls,
        table: Source,
        ties: Iterable[str],
        notation: Notation,
        start: datetime,
        period: timedelta,
    ) -> Self:
        """Numbered rows count from the start. Dated ones may begin long before it."""
        earlier = min(MOST_PERIODS // 2, timedelta(days=3650) // period)
        axis = Axis(start - earlier * period, period, MOST_PERIODS, "the report")
        paths = [("ties", name, "flow_mw") for name in ties]
        changes, _ = read_changes(table, paths, axis, notation, lambda: start)
        for (_, name, _), numbers in changes.items():
            if max(map(abs, numbers.values())) >= LARGEST_NUMBER:
                raise InputError(table.name, f"column {name}", "has a number that is too large")
        return cls(table.name, axis, {path[1]: numbers for path, numbers in changes.items()})

    def at(self, tie: str, start: datetime) -> float | None:
        assert self.axis.start
        return self.mw.get(tie, {}).get((start - self.axis.start) // self.axis.period)

    def check_has(self, tie: str, begins: datetime, ends: datetime) -> None:
        if tie not in self.mw:
            raise InputError(self.source, f"column {tie}", "is missing: give each of your ties")
        while begins < ends:
            if self.at(tie, begins) is None:
                reason = f"has no number for {time_text(begins)}"
                raise InputError(self.source, f"column {tie}", reason)
            begins += self.axis.period
