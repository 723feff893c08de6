"""The client's methods for an operator's or a dispatcher's day. Each calls its command's code."""

from __future__ import annotations

from datetime import date, datetime, time, timedelta, tzinfo
from pathlib import Path
from typing import TYPE_CHECKING, Any

from tieline.api import arguments
from tieline.api.arguments import in_python_terms
from tieline.api.outage import Outage, outages_in
from tieline.api.timetable import Timetable
from tieline.client import Access, BadRequestError, Coordinator
from tieline.client.improving import improvement
from tieline.operations.daily import timetable
from tieline.operations.daily.revisions import Reviser, Revision

if TYPE_CHECKING:
    from pandas import DataFrame, Series

    from tieline.api.frames import Frame
    from tieline.client.stored_files import StoredFiles
    from tieline.client.tie_limits import LoadedLimits
    from tieline.operations.health.review import Health

_MOST_SLOTS = 10_000


class DailyWork:
    """A part of `Client`. An `area` may be left out by one who holds a single area's keys."""

    access: Access

    def load_forecast(
        self,
        table: DataFrame | Series[Any],
        area: str | None = None,
        *,
        scenario: str = "",
        replace: bool = False,
        skip_nan: bool = False,
        zone: tzinfo | str | None = None,
        row_minutes: int | None = None,
        count_from: int | None = None,
    ) -> Revision:
        """Sets the table's numbers, as `tieline revise` does those of a CSV file.

        It has a column for each series. Its index has times, or is named "period".
        """
        frame = _series(table, skip_nan, zone, row_minutes, count_from)
        return self._load(frame, area, scenario, replace=arguments.flag("replace", replace))

    def load_measurements(
        self,
        table: DataFrame,
        area: str | None = None,
        *,
        scenario: str = "",
        zone: tzinfo | str | None = None,
    ) -> Revision:
        """Records how units and stores stood. The index or a column `unit` has their names."""
        from tieline.api import frames

        frame = frames.of_units("table", table, arguments.notation(zone, None))
        return self._load(frame, area, scenario, replace=False)

    def _load(self, frame: Frame, area: str | None, scenario: str, *, replace: bool) -> Revision:
        scenario = arguments.text("scenario", scenario)
        with in_python_terms(frame.rows):
            reviser = Reviser(self.access, area, scenario=scenario, replace=replace)
            return reviser.load_table(frame.source, frame.notation)

    def load_limits(
        self,
        table: DataFrame | Series[Any],
        *,
        skip_nan: bool = False,
        zone: tzinfo | str | None = None,
        row_minutes: int | None = None,
        count_from: int | None = None,
    ) -> LoadedLimits:
        """Sets ties' limits, as `tieline revise --grid` does. It takes a dispatcher's keys."""
        from tieline.client.tie_limits import load_limits

        frame = _series(table, skip_nan, zone, row_minutes, count_from)
        with in_python_terms(frame.rows), Coordinator(self.access.endpoint()) as coordinator:
            return load_limits(coordinator, frame.source, frame.notation)

    def go_back(self, revision: int, area: str | None = None) -> Revision:
        """Loads an earlier revision as a new one. Outages and measurements stay."""
        revision = arguments.whole("revision", revision, 1)
        with in_python_terms():
            return Reviser(self.access, area).go_back(revision)

    def files(
        self, out: Path | str | None = None, *, version: int | None = None, overwrite: bool = False
    ) -> StoredFiles:
        """The files in force or those of a version, which it also writes as a study to `out`."""
        from tieline.client import stored_files
        from tieline.operations.cluster.fetched import note_fetched

        version = None if version is None else arguments.whole("version", version, 1)
        overwrite = arguments.flag("overwrite", overwrite)
        if not isinstance(out, Path | str | None):
            raise arguments.wrong("out", "a folder's path", out)
        with in_python_terms():
            found = stored_files.read(self.access, version)
            if out is not None:
                found.write(Path(out), overwrite=overwrite)
                note_fetched(self.access, Path(out), found.areas)
        return found

    def record_outage(
        self,
        name: str,
        area: str | None = None,
        *,
        since: datetime | int | None = None,
        until: datetime | int | None = None,
    ) -> list[Outage]:
        """Takes a unit, a line or a tie out of service, and returns the outages that it then has.

        Without `since` it has tripped. A number is a period of the latest version.
        """
        return self._change_outages(name, area, since, until, over=False)

    def end_outage(
        self,
        name: str,
        area: str | None = None,
        *,
        since: datetime | int | None = None,
        until: datetime | int | None = None,
    ) -> list[Outage]:
        """Ends the outages under way, or the one that began `since`. Returns those that remain."""
        return self._change_outages(name, area, since, until, over=True)

    def _change_outages(
        self, name: str, area: str | None, since: object, until: object, *, over: bool
    ) -> list[Outage]:
        from tieline.client.outage_change import Change
        from tieline.operations.daily import outages

        wanted = Change(arguments.moment("since", since), arguments.moment("until", until), over)
        with in_python_terms():
            listed = outages.change(self.access, area, arguments.text("name", name), wanted)
        return [outage for outage in outages_in(listed) if outage.name == name]

    def outages(self, area: str | None = None) -> list[Outage]:
        """Those of one area, or else of the ties and of every area that the keys reach."""
        from tieline.operations.daily import outages

        with in_python_terms():
            return outages_in(outages.listed(self.access, area))

    def set_timetable(
        self,
        *,
        day_ahead: time | None = None,
        zone: tzinfo | str | None = None,
        takes: timedelta | None = None,
        every: timedelta | None = None,
        allow_hold: bool = False,
        good_enough_gap: float | str | None = None,
        improve_for: timedelta | None = None,
    ) -> Timetable:
        """Replaces the whole timetable. `day_ahead` is that run's daily deadline in `zone`."""
        if day_ahead is not None and not (isinstance(day_ahead, time) and not day_ahead.tzinfo):
            raise arguments.wrong("day_ahead", "a time of day, with any zone in `zone`", day_ahead)
        if not isinstance(good_enough_gap, str | None):
            good_enough_gap = arguments.number("good_enough_gap", good_enough_gap)
        lengths = {"takes": takes, "every": every, "improve_for": improve_for}
        takes, every, improve_for = (
            None if given is None else arguments.length(name, given)
            for name, given in lengths.items()
        )
        with in_python_terms():
            wanted = timetable.rules(
                day_ahead,
                "" if zone is None else str(arguments.zone(zone)),
                takes,
                every,
                improvement(good_enough_gap, improve_for),
                allow_hold=arguments.flag("allow_hold", allow_hold),
            )
            if not wanted:
                raise BadRequestError("day_ahead or every: is needed")
            return Timetable.from_message(timetable.replace(self.access, wanted))

    def stop_timetable(self) -> Timetable:
        return Timetable.from_message(timetable.replace(self.access, None))

    def timetable(self, day: date | None = None, *, limit: int = 0) -> Timetable:
        """With the slots of one day, or else the newest, of which there are 20 by default."""
        if not isinstance(day, date | None):
            raise arguments.wrong("day", "a date", day)
        limit = arguments.whole("limit", limit, 0, _MOST_SLOTS)
        named = day.isoformat()[:10] if day else ""
        return Timetable.from_message(timetable.read(self.access, named, limit))

    def status(self) -> Health:
        """Whether the next runs will work: a run can start now unless there are `obstacles`."""
        from tieline.operations.health import review

        return review.of_folder(self.access.folder)


def _series(
    table: object, skip_nan: object, zone: object, row_minutes: object, count_from: object
) -> Frame:
    from tieline.api import frames

    notation = arguments.notation(zone, row_minutes, count_from)
    return frames.of_series("table", table, notation, skip_nan=arguments.flag("skip_nan", skip_nan))
