"""The service, as the holder of one folder of keys can use it."""

from __future__ import annotations

import math
from collections.abc import Iterator
from contextlib import contextmanager
from datetime import date, datetime, timedelta, tzinfo
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import TYPE_CHECKING, Self

from tieline.api import arguments
from tieline.api.daily_work import DailyWork
from tieline.api.delivery_day import delivery_day
from tieline.api.schedule import Schedule
from tieline.api.trace import Trace
from tieline.client import (
    Access,
    BadRequestError,
    ControlRoom,
    Coordinator,
    Gateway,
    following,
    group_client,
    results,
)
from tieline.client.coordinator import what_is_in_force
from tieline.client.improving import improvement
from tieline.operations.cluster import Cluster, Settings, loading
from tieline.v1.coordinator_pb2 import Run
from tieline.v1.gateway_pb2 import AdoptPlanResponse

if TYPE_CHECKING:
    from pandas import DataFrame

    from tieline.api.benefit import Benefit, Progress, Question
    from tieline.api.explanations import Explanations
    from tieline.api.report import Report


class RefusedError(Exception):
    """A run was refused. `run.latest_version` stays in force, unless it is unconfirmed."""

    def __init__(self, run: Run, failures: dict[str, str]) -> None:
        details = "".join(f"\n{area}: {text}" for area, text in failures.items())
        super().__init__(
            f"run {run.id} was refused: {run.reason}; {what_is_in_force(run)}{details}"
        )
        self.run, self._failures = run, failures

    def __reduce__(self) -> tuple[object, ...]:
        """Pickling would pass the text alone to `__init__`."""
        return type(self), (self.run, self._failures), self.__dict__


def _check_version(name: str, number: int | None) -> None:
    if number is not None and not 0 <= number < 2**63:
        raise BadRequestError(f"{name}: must be a version's number, not {number}")


class Client(DailyWork):
    """Takes the folder that the command line takes as `--dir`. It holds nothing open.

    Every call waits through a failover. It may raise BadRequestError or UnavailableError.
    """

    def __init__(self, folder: Path | str) -> None:
        self.access = Access.open(Path(folder))

    @classmethod
    @contextmanager
    def local(cls, study: Path | str, replicas: int = 3, workers: int = 1) -> Iterator[Self]:
        """Starts a whole cluster on this machine, and afterwards stops and deletes it."""
        from tieline.operations.cluster import lifecycle

        settings = Settings(str(Path(study).resolve()), replicas, workers)
        with (
            TemporaryDirectory(prefix="tieline-") as folder,
            lifecycle.running(Path(folder), settings),
        ):
            yield cls(folder)

    def run(
        self,
        deadline: timedelta = timedelta(minutes=15),
        *,
        scenario: str = "",
        from_period: int | None = None,
        what_if: bool = False,
        allow_hold: bool = False,
        key: str = "",
        start: datetime | None = None,
        good_enough_gap: float | str | None = None,
        improve_for: timedelta | None = None,
    ) -> Schedule:
        """Submits a run and waits for its schedule, or raises RefusedError.

        `good_enough_gap` is an amount of money, or a share of the value traded such as "0.5%".
        """
        scenario, key = arguments.text("scenario", scenario), arguments.text("key", key)
        start = None if start is None else arguments.time("start", start)
        if from_period is not None:
            from_period = arguments.whole("from_period", from_period, 0)
        if not isinstance(deadline, timedelta):
            raise arguments.wrong("deadline", "a timedelta", deadline)
        wanted = improvement(good_enough_gap, improve_for)
        with Coordinator(self.access.endpoint()) as coordinator:
            submit = partial(
                coordinator.submit,
                deadline,
                from_period=from_period,
                what_if=what_if,
                key=key,
                start=start,
                improvement=wanted,
                allow_hold=allow_hold,
            )
            is_local = Cluster.is_in(self.access.folder)
            if scenario and is_local and not (key and coordinator.has_run(key)):
                check = partial(submit, check_only=True)
                loading.load_scenario(Cluster.open(self.access.folder), scenario, check)
            elif what_if and not key:
                results.check_own_scenario(self.access, coordinator, scenario)
            decided = coordinator.follow(submit(scenario=scenario))
        if decided.outcome == Run.OUTCOME_REFUSED:
            raise RefusedError(decided, results.failures(self.access, decided))
        return self.schedule(run=decided.id)

    def schedule(self, version: int = 0, *, run: str = "") -> Schedule:
        """A version, by default the latest, or the schedule of a run such as a what-if."""
        _check_version("version", version)
        arguments.text("run", run)
        with ControlRoom(self.access.endpoint()) if run else self._versions_room() as room:
            return Schedule.from_message(room.detail(version, run))

    def versions(
        self, after: int | None = None, *, timeout: timedelta | None = None
    ) -> Iterator[Schedule]:
        """Waits for each version after a number, which is by default the latest at this call.

        It raises UnavailableError only when it has waited `timeout` for one version.
        """
        _check_version("after", after)
        area = self.access.own_area() if self.access.is_one_area() else None
        timeout_s = math.inf if timeout is None else timeout.total_seconds()
        connect = partial(group_client, area, self.access.endpoint(area))
        if after is None:
            with connect() as group:
                after = following.latest(group, timeout_s)

        def in_full(version: int) -> Schedule:
            return following.persist(lambda _: self.schedule(version), timeout_s)

        def each(after: int) -> Iterator[Schedule]:
            with connect() as group:
                for found in following.versions(group, after, timeout_s):
                    yield in_full(found.version)

        return each(after)

    def adopt(self, from_period: int | None = None, area: str | None = None) -> AdoptPlanResponse:
        """Does what `tieline adopt` does, and says from when the plan is in force."""
        if not 0 <= (from_period or 0) < 2**32:
            raise BadRequestError(f"from_period: {from_period} is not a period of the horizon")
        with Gateway(self.access.endpoint(self.access.own_area(area))) as gateway:
            return gateway.adopt(from_period)

    def day(self, day: date, zone: tzinfo | str, as_of: Schedule | None = None) -> Schedule:
        """One local delivery day, as it stood with a schedule, by default the latest version."""
        if not isinstance(day, date):
            raise arguments.wrong("day", "a date", day)
        day, zone = date(day.year, day.month, day.day), arguments.zone(zone)
        with self._versions_room() as room:
            return delivery_day(room, day, zone, as_of or self.schedule())

    def _versions_room(self) -> ControlRoom:
        return ControlRoom(self.access.endpoint())

    def trace(self, run: str) -> Trace:
        """The rounds that a run has finished, whether it is open, refused or has a schedule."""
        arguments.text("run", run)
        with Coordinator(self.access.endpoint()) as coordinator:
            return Trace.from_message(coordinator.trace(run))

    def explain(
        self, version: int = 0, *, run: str = "", since: int | None = None, area: str | None = None
    ) -> Explanations:
        """Why an area's plan is as it is, period by period. It takes that area's keys."""
        from tieline.api.explanations import Explanations

        _check_version("version", version)
        _check_version("since", since)
        arguments.text("run", run)
        return Explanations(self.access, self.access.own_area(area), version, run, since)

    def report(self, schedule: Schedule | None = None, area: str | None = None) -> Report:
        """An area's own view of a schedule, by default the latest. It takes that area's keys."""
        from tieline.api.report import Report

        endpoint = self.access.endpoint(self.access.own_area(area))
        schedule = schedule or self.schedule()
        if schedule.day:
            raise BadRequestError(
                f"schedule: {schedule.day} may join several versions, and a report is of one plan: "
                "give it the schedule of a version or a what-if"
            )
        with Gateway(endpoint) as gateway:
            what_if_run = "" if schedule.version else schedule.run
            held = gateway.plan_with_inputs(schedule.version or 0, what_if_run)
        return Report(schedule, held)

    def benefit(
        self,
        start: datetime,
        end: datetime,
        area: str | None = None,
        *,
        baseline: DataFrame | Path | str | None = None,
        shortage_per_mwh: float | None = None,
        zone: tzinfo | str | None = None,
        row_minutes: int | None = None,
        progress: Progress | None = None,
    ) -> Benefit:
        """What an area has gained between two times, against closed ties or a table of flows.

        It takes that area's keys, and plans the baseline in this process.
        """
        from tieline.api.benefit import Question
        from tieline.study.documents import Source

        times = arguments.time("start", start), arguments.time("end", end)
        if shortage_per_mwh is not None:
            shortage_per_mwh = arguments.number("shortage_per_mwh", shortage_per_mwh)
        notation, rows = arguments.notation(zone, row_minutes), None
        if baseline is None or isinstance(baseline, Path | str):
            table = None if baseline is None else Source.read(Path(baseline))
        else:
            from tieline.api import frames

            # The report itself says which of the numbers that it needs are missing.
            frame = frames.of_series("baseline", baseline, notation, skip_nan=True)
            table, rows = frame.source, frame.rows
            notation = frame.notation._replace(zone=notation.zone)  # That is the days' too.
        with arguments.in_python_terms(rows, {"--from": "start", "--to": "end"}):
            question = Question(
                self.access.own_area(area), *times, table, notation, shortage_per_mwh
            )
            return self.answer(question, progress)

    def answer(self, question: Question, progress: Progress | None) -> Benefit:
        """What `benefit` and `tieline report` do once they have read their arguments."""
        latest, endpoint = self.schedule(), self.access.endpoint(question.area)
        with self._versions_room() as room, Gateway(endpoint) as gateway:
            return question.answer(room, gateway, latest, progress)
