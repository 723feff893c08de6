"""How an area's new file differs from the one before it. Series are compared hour by hour."""

from collections.abc import Iterator
from datetime import datetime, timedelta
from functools import cached_property
from typing import Any, NamedTuple

import numpy as np

from tieline.common.arrays import Bools, Floats
from tieline.common.known_fields import COMMENT_PREFIX
from tieline.study.errors import InputError
from tieline.study.forecast.columns import series_of, unit_of
from tieline.study.times import read_time, time_text
from tieline.study.usual_values import Document, Path

_DAY, _HOUR = timedelta(days=1), timedelta(hours=1)
_NAMED = 8  # in the text, of the series and of the other fields
_MOST_FACTOR = 10
# Numbers in W, kW or GW may be for too few hours to change their day tenfold.
_THOUSANDFOLD = 300
_UNSAID = {("recorded_outages",)}  # The gateway keeps those, whatever a file says.


class Change(NamedTuple):
    """Of one series, over the periods in which it differs, or over new or dropped ones."""

    series: str
    first: str  # when the period begins, or its number in a file without a start
    last: str
    periods: int
    unit: str  # "MWh" for the totals of a power. Any other series has its means.
    before: float | None
    after: float | None

    def __str__(self) -> str:
        when = self.first if self.periods == 1 else f"{self.first} to {self.last}"
        when = f"{self.periods} periods from {when}" if self.periods > 1 else when
        before, after = (
            "nothing" if number is None else f"{_shown(number)} {self.unit}".rstrip()
            for number in (self.before, self.after)
        )
        mean = "" if self.unit or self.before is None else "a mean of "
        return f"{self.series}, in {when}: {mean}{before} before, {after} now."


class Comparison:
    """Of two valid files. `periods` are those of the horizon, for a file that states none."""

    def __init__(self, old: Document, new: Document, period: timedelta, periods: int) -> None:
        self._old, self._new, self._period = old, new, period
        self._before, self._after = series_of(old), series_of(new)
        starts = [read_time(file["start"]) if file.get("start") else None for file in (old, new)]
        self._start: datetime | None = starts[1]
        self._shift = (starts[1] - starts[0]) // period if starts[0] and starts[1] else 0
        self._lengths = [
            max((len(s) for s in series.values() if isinstance(s, list)), default=0)
            or (periods if "solver" in file else int(file["time_periods"]))
            for file, series in ((old, self._before), (new, self._after))
        ]

    @cached_property
    def changes(self) -> list[Change]:
        found = []
        for path in (path for path in self._after if path in self._before):
            old, new = self._before[path], self._after[path]
            has_list = isinstance(old, list) or isinstance(new, list)
            if (old != new or (has_list and self._shift)) and (has_list or self._is_power(path)):
                before, after, is_known = self._aligned(old, new)
                differs = (before != after) & ~(np.isnan(before) & np.isnan(after))
                parts = (part for part in (differs & is_known, differs & ~is_known) if part.any())
                found += [self._change(path, before, after, part) for part in parts]
            if isinstance(old, list) and isinstance(new, list):
                found += self._dropped(path, old, new)
        return found

    def _dropped(self, path: Path, old: list[Any], new: list[Any]) -> list[Change]:
        """The periods after a series' new end. Those before a later start are past."""
        before = np.array(old, float)
        is_dropped = np.arange(len(old)) >= len(new) + self._shift
        if not is_dropped.any():
            return []
        return [self._change(path, before, np.full(len(old), np.nan), is_dropped, -self._shift)]

    @cached_property
    def other_fields(self) -> list[str]:
        said = {change.series for change in self.changes}
        lists = {path for path, value in self._after.items() if isinstance(value, list)}
        paths = set(_differing(self._old, self._new, ())) - _UNSAID - (lists & self._before.keys())
        return sorted({".".join(path) for path in paths} - said)

    def lines(self) -> list[str]:
        lines = [*map(str, self.changes[:_NAMED])]
        if more := len({change.series for change in self.changes[_NAMED:]}):
            lines.append(f"So have {more} more series, which --json lists.")
        if fields := self.other_fields:
            rest = f" and {len(fields) - _NAMED} more" * (len(fields) > _NAMED)
            lines.append(
                f"These have changed{' too' * bool(lines)}: {', '.join(fields[:_NAMED])}{rest}."
            )
        return lines or ["No number has changed."]

    def facts(self) -> dict[str, object]:
        return {"series": [each._asdict() for each in self.changes], "fields": self.other_fields}

    def check_demand(self, name: str, option: str) -> None:
        """Raise InputError if it looks like a mistake of units. A new period is held against the
        old file's mean."""
        files = zip((self._old, self._new), (self._before, self._after), self._lengths, strict=True)
        old, new = (np.abs(_demand_mw(*each)) for each in files)
        if not (old.any() and new.size):
            return
        before, after, is_known = self._aligned(old.tolist(), new.tolist())
        before = np.where(is_known, before, old.mean())
        since_midnight = (
            self._start - self._start.replace(hour=0, minute=0) if self._start else 0 * _DAY
        )
        days = np.array([(since_midnight + k * self._period) // _DAY for k in range(len(after))])
        for day in (days == each for each in np.unique(days)):
            whole = day if day.sum() * self._period >= _DAY / 2 else day & is_known
            changed = day & (before != after) & (after > 0)
            for part, factor in ((whole, _MOST_FACTOR), (changed, _THOUSANDFOLD)):
                low, high = sorted([before[part].sum(), after[part].sum()])
                if before[part].any() and high >= factor * low:
                    change = str(self._change(("demand",), before, after, part))
                    reason = f"Demand is in MW. If you mean this change, add {option}"
                    raise InputError(name, "demand", f"{change.removeprefix('demand, ')} {reason}")

    def _is_power(self, path: Path) -> bool:
        """Only an own solver knows which of its single numbers are series."""
        return unit_of(path) == "MW" and self._new.get("solver") in (None, "pypsa")

    def _aligned(self, old: Any, new: Any) -> tuple[Floats, Floats, Bools]:
        """Both over the new file's periods, with NaN for null, and where the old file has those."""
        before, after = map(_over, (old, new), self._lengths)
        places = np.arange(len(after)) + self._shift
        is_known = ((places >= 0) & (places < len(before))) | (not isinstance(old, list))
        return np.where(is_known, before.take(places, mode="clip"), np.nan), after, is_known

    def _change(
        self, path: Path, before: Floats, after: Floats, part: Bools, begins: int = 0
    ) -> Change:
        is_power, periods = unit_of(path) == "MW", (begins + np.flatnonzero(part)).tolist()

        def figure(values: Floats) -> float | None:
            if not (known := values[part & ~np.isnan(values)]).size:
                return None
            return float(known.sum() * (self._period / _HOUR) if is_power else known.mean())

        first, last = (
            time_text(self._start + k * self._period) if self._start else f"period {k}"
            for k in (periods[0], periods[-1])
        )
        figures = figure(before), figure(after)
        return Change(".".join(path), first, last, len(periods), "MWh" * is_power, *figures)


def _over(series: Any, periods: int) -> Floats:
    return np.array(series if isinstance(series, list) else [series] * periods, float)


def _demand_mw(file: Document, series: dict[Path, Any], periods: int) -> Floats:
    """It is empty in a format that Tieline cannot look into."""
    if "solver" not in file:
        return _over(file["demand"], periods)
    loads = [s for path, s in series.items() if path[::2] == ("loads", "p_set")]
    rows = [_over(load, periods) for load in loads] if file["solver"] == "pypsa" else []
    shortest = min(map(len, rows), default=0)
    return sum((np.nan_to_num(row[:shortest]) for row in rows), np.zeros(shortest))


def _differing(old: object, new: object, path: Path) -> Iterator[Path]:
    if old != new and isinstance(old, dict) and isinstance(new, dict) and path not in _UNSAID:
        for key in (key for key in old | new if not key.startswith(COMMENT_PREFIX)):
            yield from _differing(old.get(key), new.get(key), (*path, key))
    elif old != new:
        yield path


def _shown(number: float) -> str:
    return f"{number:,.0f}" if abs(number) >= 1000 else f"{number:.4g}"
