"""Which hours the numbers of a file's series belong to.

They begin at the file's `start`. Without one they begin at midnight UTC, and again at the first
midnight at or after their end. The coordinator's series.go has the same rule.
"""

from dataclasses import dataclass
from datetime import datetime
from typing import Self

import numpy as np

from tieline.common.arrays import Bools, Ints
from tieline.study.times import MS, start_of, time_text, unix_ms
from tieline.v1.border_pb2 import Brief


@dataclass(frozen=True)
class Timeline:
    """A file's periods, as seen from one horizon that has a start."""

    start: datetime  # of the file's first period; without a `start`, the horizon's last midnight
    periods: int
    repeats_ms: int  # how long after that they begin again, or 0 if they are dated
    horizon: Brief

    @classmethod
    def of(cls, start: datetime | None, periods: int, horizon: Brief) -> Self:
        if start:
            return cls(start, periods, 0, horizon)
        begins, day_ms = start_of(horizon), _day_ms(horizon)
        assert begins, "a run without times has no place on a timeline"
        length_ms = periods * horizon.period_ms
        days_ms = -(-length_ms // day_ms) * day_ms if day_ms else length_ms
        return cls(begins - since_midnight_ms(horizon) * MS, periods, days_ms, horizon)

    def locate(self) -> tuple[Ints, Bools]:
        """For each period of the horizon, the file's nearest, and whether that is the same."""
        horizon = self.horizon
        after_ms = horizon.start_unix_ms - unix_ms(self.start)
        times_ms = after_ms + np.arange(horizon.periods) * horizon.period_ms
        index, rest = np.divmod(
            times_ms % self.repeats_ms if self.repeats_ms else times_ms, horizon.period_ms
        )
        return index.clip(0, self.periods - 1), (rest == 0) & (index >= 0) & (index < self.periods)

    def index(self, period: int) -> int:
        """The file's period for one of the horizon. Either may lie before its first."""
        time_ms = self.horizon.start_unix_ms + period * self.horizon.period_ms - unix_ms(self.start)
        return (time_ms % self.repeats_ms if self.repeats_ms else time_ms) // self.horizon.period_ms

    def gap(self) -> str:
        """Says which period the file lacks first, of those that a run may change, if any."""
        first = self.horizon.from_period
        if (found := self.locate()[1][first:]).all():
            return ""
        lacking_ms = (first + int(found.argmin())) * self.horizon.period_ms
        lacking = self.start + (self.horizon.start_unix_ms + lacking_ms - unix_ms(self.start)) * MS
        begin = "midnight UTC, since the file has no start" if self.repeats_ms else None
        return (
            f"has no number for {time_text(lacking)}, as its {self.periods} periods begin at "
            f"{begin or time_text(self.start)}"
        )


def since_midnight_ms(horizon: Brief) -> int:
    return horizon.start_unix_ms % day_ms if (day_ms := _day_ms(horizon)) else 0


def day_of(horizon: Brief) -> int:
    """In milliseconds. A stored brief that has none repeats with its horizon."""
    return _day_ms(horizon) or horizon.periods * horizon.period_ms


def _day_ms(horizon: Brief) -> int:
    """0 in the brief of a stored version whose files without a start began with its horizon."""
    return horizon.day_ms or horizon.aligned_to_day * horizon.periods * horizon.period_ms
