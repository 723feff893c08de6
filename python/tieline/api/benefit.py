"""An area's benefit over days. It is worked out in the reader's process, and stays there."""

from __future__ import annotations

import math
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from dataclasses import asdict, dataclass
from datetime import UTC, date, datetime, timedelta, tzinfo
from itertools import groupby, product
from typing import TYPE_CHECKING

from tieline.api.in_force import Span, spans_in_force
from tieline.api.schedule import Schedule
from tieline.area.explain.benefit import Entry, Tally
from tieline.area.explain.other_flows import ClosedTies, StatedSchedule
from tieline.area.explain.published import Published
from tieline.area.explain.term import Term
from tieline.area.validator.findings import TOLERANCE_MW
from tieline.client import BadRequestError, ControlRoom, Gateway
from tieline.common.named_code import import_without_settings
from tieline.study.documents import Source
from tieline.study.forecast.flows import StatedFlows
from tieline.study.forecast.sheet import Notation
from tieline.study.times import time_text
from tieline.v1.border_pb2 import Tie
from tieline.v1.explanation_pb2 import OwnVersion

if TYPE_CHECKING:
    from matplotlib.figure import Figure
    from pandas import DataFrame

NO_VERSION = "no version was in force"
FIGURES = (
    *("cost", "baseline_cost", "extra_export_mwh", "extra_income", "gain"),
    *("congestion_income", "baseline_shortage_mwh"),
)
_READ_AHEAD = 4
_DEAREST_PER_MWH = 1e12

# It is told how many versions have been dealt with, and how many there are.
Progress = Callable[[int, int], None]


@dataclass(frozen=True)
class Benefit:
    """Each period counts once, from the version in force. Totals leave out those set `apart`."""

    area: str
    start: datetime
    end: datetime
    zone: tzinfo  # of its days
    baseline: str | None  # the name of its file, or None for closed ties
    shortage_per_mwh: float | None
    entries: list[Entry]
    extra_stored_mwh: dict[str, float]  # by store, at the end. No figure puts a price on it.

    @property
    def totals(self) -> dict[str, float]:
        """They are NaN if no period counts."""
        return _totals(self.entries)

    @property
    def cost(self) -> float:
        return self.totals["cost"]

    @property
    def baseline_cost(self) -> float:
        return self.totals["baseline_cost"]

    @property
    def gain(self) -> float:
        """The baseline's cost, less the area's, plus its end prices times its extra exports."""
        return self.totals["gain"]

    @property
    def days(self) -> dict[date, dict[str, float]]:
        planned = (entry for entry in self.entries if entry.version)
        by_day = groupby(planned, lambda entry: entry.start.astimezone(self.zone).date())
        return {day: _totals(entries) for day, entries in by_day}

    @property
    def apart(self) -> list[Entry]:
        """Stretches of time that count in no total, each with one reason and what is known."""
        stretches = []
        for reason, group in groupby(self.entries, lambda entry: entry.apart):
            if reason:
                own = [*group]
                sums = {n: math.fsum(getattr(e, n) for e in own) for n in FIGURES if n != "gain"}
                stretches.append(Entry(own[0].start, own[-1].end, None, **sums, apart=reason))
        return stretches

    @property
    def table(self) -> DataFrame:
        """The entries, by the times at which they start."""
        from pandas import DataFrame

        rows = [asdict(entry) | {"gain": entry.gain} for entry in self.entries]
        return DataFrame(rows).set_index("start")

    def plot(self) -> Figure:
        """The gain as it adds up, and the extra exports."""
        import_without_settings("matplotlib")
        from tieline.api.benefit_plot import plot_benefit

        return plot_benefit(self.area, self.entries, self.zone)

    def facts(self) -> dict[str, object]:
        """What `--json` prints."""

        def row(entry: Entry) -> dict[str, object]:
            times = {"start": time_text(entry.start), "end": time_text(entry.end)}
            figures = _known({name: getattr(entry, name) for name in FIGURES})
            return times | {"version": entry.version, **figures, "apart": entry.apart or None}

        return {
            "area": self.area,
            "from": time_text(self.start),
            "to": time_text(self.end),
            "baseline": self.baseline,
            "shortage_per_mwh": self.shortage_per_mwh,
            **_known(self.totals),
            "extra_stored_mwh": self.extra_stored_mwh,
            "days": [{"day": str(day), **_known(totals)} for day, totals in self.days.items()],
            "apart": [*map(row, self.apart)],
            "periods": [*map(row, self.entries)],
        }


@dataclass(frozen=True)
class Question:
    """Its days are those of the notation's zone, or else of the start's."""

    area: str
    start: datetime
    end: datetime
    baseline: Source | None
    notation: Notation
    shortage_per_mwh: float | None

    def answer(
        self, room: ControlRoom, gateway: Gateway, latest: Schedule, progress: Progress | None
    ) -> Benefit:
        """As things stood with the `latest` version."""
        self._check(latest, period := timedelta(minutes=latest.period_minutes))
        start, end = self.start.astimezone(UTC), self.end.astimezone(UTC)
        spans = spans_in_force(room, latest, start, end)
        if not spans:
            raise BadRequestError(f"{NO_VERSION} from {time_text(start)} to {time_text(end)}")
        zone, value = self.notation.zone or self.start.tzinfo or UTC, self.shortage_per_mwh
        tally = Tally(self._other_flows(room, gateway, spans, period), value, zone)
        edges = [start, *(edge for span in spans for edge in (span.start, span.end)), end]
        gaps = zip(edges[::2], edges[1::2], strict=True)
        apart = [Entry(begins, ends, apart=NO_VERSION) for begins, ends in gaps if begins < ends]
        for done, (span, reading) in enumerate(_read(gateway, spans)):
            if progress:
                progress(done, len(spans))
            try:
                published = Published(reading.result())
            except BadRequestError as error:  # The area had no part in it, or has lost its files.
                apart.append(Entry(span.start, span.end, span.run.version, apart=str(error)))
            else:
                tally.add(Term(published, span.periods, _rated_ties(room, published)))
        entries = sorted([*tally.entries, *apart], key=lambda entry: entry.start)
        name = self.baseline.name if self.baseline else None
        stored_mwh = tally.baseline.extra_stored_mwh
        return Benefit(self.area, start, end, zone, name, value, entries, stored_mwh)

    def _check(self, latest: Schedule, period: timedelta) -> None:
        if not latest.version:
            raise BadRequestError("no version has been committed")
        if not latest.start:
            raise BadRequestError("--from: the study has no times: give grid.json a start")
        for option, time in ("--from", self.start), ("--to", self.end):
            if not time.tzinfo:
                raise BadRequestError(f"{option}: {time} needs its time zone")
            if (time - latest.start) % period:
                raise BadRequestError(f"{option}: {time.isoformat()} is within a period")
        if self.end.astimezone(UTC) <= self.start.astimezone(UTC):
            raise BadRequestError("--to: must be after --from")
        if not 0 <= (value := self.shortage_per_mwh or 0) < _DEAREST_PER_MWH:
            raise BadRequestError(f"--shortage-value: must be an amount of money, not {value}")

    def _other_flows(
        self, room: ControlRoom, gateway: Gateway, spans: list[Span], period: timedelta
    ) -> ClosedTies | StatedSchedule:
        """One table may serve every area. What it lacks is found before anything is planned."""
        if not self.baseline:
            return ClosedTies()
        by_grid = defaultdict[object, list[Span]](list)
        for span in spans:
            run = span.run
            by_grid[run.grid_revision or -run.version, run.request.scenario].append(span)
        grids = [(room.detail(own[0].run.version).grid, own) for own in by_grid.values()]
        names = sorted({tie.name for grid, _ in grids for tie in grid.ties})
        start = self.start.astimezone(UTC)
        stated = StatedFlows.read(self.baseline, names, self.notation, start, period)
        for grid, own in grids:
            for tie, span in product(grid.ties, own):
                if self.area in (tie.from_area, tie.to_area):
                    stated.check_has(tie.name, span.start, span.end)
        departures = {time for span in spans for time in _departures(gateway, span, stated)}
        return StatedSchedule(stated, departures)


def _departures(gateway: Gateway, span: Span, stated: StatedFlows) -> Iterator[datetime]:
    """The periods in which a table differs from the flows in force."""
    period = (span.end - span.start) / len(span.periods)
    with suppress(BadRequestError):  # Such a version is listed apart.
        for flow, t in product(gateway.schedule(span.run.version).flows, span.periods):
            time = span.start + (t - span.periods.start) * period
            mw = stated.at(flow.tie, time)
            if mw is not None and abs(mw - flow.mw[t]) > TOLERANCE_MW:
                yield time


def _rated_ties(room: ControlRoom, published: Published) -> Sequence[Tie]:
    if not (brief := published.brief).held:
        return brief.ties
    own = {tie.name for tie in brief.ties}
    return [tie for tie in room.detail(published.version or 0).grid.ties if tie.name in own]


def _read(gateway: Gateway, spans: Iterable[Span]) -> Iterator[tuple[Span, Future[OwnVersion]]]:
    """The gateway unpacks the next few while this process is busy."""

    def read(number: int) -> OwnVersion:
        return OwnVersion(schedule=gateway.schedule(number), plan=gateway.plan_with_files(number))

    ahead: deque[tuple[Span, Future[OwnVersion]]] = deque()
    with ThreadPoolExecutor(1) as reader:
        for span in spans:
            ahead.append((span, reader.submit(read, span.run.version)))
            if len(ahead) > _READ_AHEAD:
                yield ahead.popleft()
        yield from ahead


def _totals(entries: Iterable[Entry]) -> dict[str, float]:
    counted = [entry for entry in entries if not entry.apart]
    return {
        name: math.fsum(getattr(entry, name) for entry in counted) if counted else math.nan
        for name in FIGURES
    }


def _known(figures: dict[str, float]) -> dict[str, float | None]:
    return {name: None if math.isnan(value) else value for name, value in figures.items()}
