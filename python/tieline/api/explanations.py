"""Why an area's plan is as it is. It is worked out in the reader's own process."""

from __future__ import annotations

from collections.abc import Iterator
from contextlib import suppress
from dataclasses import replace
from datetime import UTC, datetime
from functools import cached_property
from typing import TYPE_CHECKING

from tieline.api.report import published_of
from tieline.api.schedule import Schedule
from tieline.api.shared_limits import with_shared_limits
from tieline.area.explain.explainer import Explainer
from tieline.area.explain.facts import Explanation
from tieline.area.explain.published import Published
from tieline.client import Access, BadRequestError, ControlRoom, Gateway, UnavailableError
from tieline.v1.explanation_pb2 import OwnVersion
from tieline.v1.gateway_pb2 import GetPlanResponse

if TYPE_CHECKING:
    from tieline.v1.control_room_pb2 import GetDetailResponse

_COORDINATORS_PATIENCE_S = 5.0
_NO_COORDINATOR = "The coordinator did not answer, so any shared limits are left out."


class Explanations:
    """Those of a version's or a what-if's periods. Index it by a period's number, or by a time."""

    def __init__(
        self, access: Access, area: str, version: int = 0, run: str = "", since: int | None = None
    ) -> None:
        self._access, self.area, in_force = access, area, 0
        if run:
            with ControlRoom(access.endpoint()) as room:
                self._detail = detail = room.detail(0, run, reached_by=area)
            schedule = Schedule.from_message(detail)
            version, in_force = schedule.version or 0, detail.run.latest_version
        if run and not version:
            with Gateway(access.endpoint(area)) as gateway:
                self._published = published_of(schedule, gateway.plan_with_inputs(0, run))
        else:
            self._published = self._read(version)
        self.version = self._published.version  # None for a what-if
        earlier = self._read(since) if since else None
        if since is None and (usual := self.version - 1 if self.version else in_force):
            with suppress(BadRequestError):  # The area had yet to join, or has lost that plan.
                earlier = self._read(usual)
        self.since = earlier.version if earlier else None  # the changes are from this version
        self._explainer = Explainer(self._published, earlier)
        self._earlier: dict[int, Explainer] = {}

    def __len__(self) -> int:
        return self._published.periods

    def __iter__(self) -> Iterator[Explanation]:
        return map(self.__getitem__, range(len(self)))

    def __getitem__(self, when: int | datetime) -> Explanation:
        period = self._period_at(when) if isinstance(when, datetime) else when
        if not 0 <= period < len(self):
            first = self._published.start_of(0)
            horizon = f"0 to {len(self) - 1}" + (f", from {first:%Y-%m-%dT%H:%MZ}" if first else "")
            raise BadRequestError(f"--period: {when} is not among the periods {horizon}")
        found = self._explainer.explain(period)
        if period < self._published.inputs.brief.from_period:
            found = self._as_planned(found)
        if self._detail is None:
            return replace(found, notes=[*found.notes, _NO_COORDINATOR])
        return with_shared_limits(found, self._detail.reached_limits)

    @property
    def present_period(self) -> int:
        """The one that is under way, or failing that the first that the run planned."""
        if self._published.plan.start:
            period = self._period_at(datetime.now(UTC))
            if 0 <= period < len(self):
                return period
        return self._published.inputs.brief.from_period

    def _period_at(self, time: datetime) -> int:
        if (start := self._published.plan.start) is None:
            raise BadRequestError("--period: must be a number, since the study has no start time")
        return (time.replace(tzinfo=time.tzinfo or UTC) - start) // self._published.period_length

    def _as_planned(self, kept: Explanation) -> Explanation:
        """A kept period has the prices and the limits of the version that last planned it."""
        brief = self._published.inputs.brief
        if kept.period in brief.unscheduled:
            notes = ["Nothing was scheduled in this period, since no version was in force."]
            return replace(kept, ties=[], changes=None, notes=notes)
        with suppress(BadRequestError):
            while number := brief.back_to_version or brief.base_version:
                if number not in self._earlier:
                    self._earlier[number] = Explainer(self._read(number))
                earlier = self._earlier[number].published
                period = earlier.same_period(self._published, kept.period)
                if period is None or not earlier.has_inputs:
                    break
                if period >= (brief := earlier.brief).from_period:
                    found = self._earlier[number].explain(period)
                    notes = [f"This period was last planned by version {number}.", *found.notes]
                    held_by = {tie.tie: tie.held_by for tie in found.ties}
                    ties = [replace(tie, held_by=held_by.get(tie.tie)) for tie in kept.ties]
                    return replace(
                        found, period=kept.period, ties=ties, changes=kept.changes, notes=notes
                    )
        return replace(kept, notes=["The files on which this period was planned are not kept."])

    def _read(self, version: int) -> Published:
        with Gateway(self._access.endpoint(self.area)) as gateway:
            schedule = gateway.schedule(version)
            if not schedule.version:
                raise BadRequestError("no version has been committed")
            try:
                plan = gateway.plan_with_inputs(schedule.version)
            except BadRequestError:
                plan = GetPlanResponse(json=gateway.plan(schedule.version))
        return Published(OwnVersion(schedule=schedule, plan=plan))

    @cached_property
    def _detail(self) -> GetDetailResponse | None:
        """Only the coordinator has the shared limits. An area that is cut off does without."""
        with (
            suppress(BadRequestError, UnavailableError),
            ControlRoom(self._access.endpoint(), _COORDINATORS_PATIENCE_S) as room,
        ):
            return room.detail(self.version or 0, reached_by=self.area)
        return None
