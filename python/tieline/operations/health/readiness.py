"""The coordinator's answer to "will the next runs work?", as `status` says it.

Of an area whose gateway we can reach, we add the reasons that the coordinator is not told.
"""

import time
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field
from datetime import UTC, datetime

from tieline.client import ControlRoom, Coordinator, Endpoint, Gateway
from tieline.operations.health.outlook import Outlook, check_statements
from tieline.study import InputError
from tieline.study.fitness import horizon_of, judge
from tieline.study.times import time_text
from tieline.v1.border_pb2 import GridQuestion, Obstacle, UpcomingRun
from tieline.v1.control_room_pb2 import GetReadinessResponse
from tieline.v1.coordinator_pb2 import Finding, ListTieOutagesResponse

_SLOTS = {UpcomingRun.KIND_DAY_AHEAD: "day-ahead", UpcomingRun.KIND_INTRADAY: "intraday"}
_UNSURE = Obstacle.CAUSE_UNCHECKED, Obstacle.CAUSE_SILENT
_OF_ONE_AREA = Obstacle.CAUSE_DECLINED, Obstacle.CAUSE_UNFIT_FILE, *_UNSURE
# How long a worker may take to judge its file for runs that are new.
_READING_S = 20.0


@dataclass
class Readiness:
    """Only what stops a run now is an obstacle. There is still time to mend a slot's."""

    obstacles: list[str] = field(default_factory=list)
    warnings: list[str] = field(default_factory=list)
    notes: list[str] = field(default_factory=list)
    series_ends: dict[str, str] = field(default_factory=dict)

    def add_finding(self, finding: Finding) -> None:
        cause, run = finding.obstacle.cause, finding.obstacle.run
        if cause in (Obstacle.CAUSE_ENDED, *_UNSURE):
            self.warnings.append(finding.reason)
        elif cause == Obstacle.CAUSE_DECLINED and not run.kind:
            self.obstacles.append(finding.reason)
        else:
            self.add_refusal(run, finding.reason)

    def add_refusal(self, run: UpcomingRun, reason: str) -> None:
        if not run.kind:
            self.obstacles.append(f"a run would be refused: {reason}")
            return
        opens = time_text(datetime.fromtimestamp(run.opens_unix_ms // 1000, UTC))
        self.warnings.append(f"the {_SLOTS[run.kind]} run of {opens} would be refused: {reason}")

    def add_own_area(
        self, area: str, gateway: Gateway, upcoming: GridQuestion, outlook: Outlook
    ) -> None:
        held, said = gateway.area(), {""}
        unfit = judge(area, held, upcoming).unfit
        for run in upcoming.runs:
            if (reason := unfit.get(run.kind, "")) not in said:
                said.add(reason)
                self.add_refusal(run, reason)
        try:
            if held.json:
                horizon = horizon_of(upcoming, upcoming.runs[0])
                outlook.add_gateway(area, gateway, held, horizon)
                check_statements(area, held, horizon, upcoming.ties)
        except InputError as error:
            if str(error) not in said:
                self.add_refusal(UpcomingRun(), str(error))


def review(
    coordinator: Endpoint, gateways: Mapping[str, Endpoint], patience_s: float, *, with_areas: bool
) -> Readiness:
    """`with_areas` is off while a node's fault already stops every run."""
    found, outlook = Readiness(), Outlook()
    with Coordinator(coordinator, patience_s) as client:
        listed = client.tie_outages(with_next_grid=True)
    if not listed.period_minutes:
        return Readiness(["the coordinator has no grid: a dispatcher must load one"])
    is_meshed = any(tie.HasField("reactance") for tie in listed.next_grid.ties)
    awaited = {*listed.next_grid.areas} - (set() if is_meshed else gateways.keys())
    with ControlRoom(coordinator, patience_s) as room:
        answer = _settled(room, awaited if with_areas else ())
    found.warnings += [
        f"runs cannot go on without {area}: {why}"
        for area, why in sorted(answer.unfit_votes.items())
    ]
    outlook.add_grid(listed)
    for area, endpoint in gateways.items():
        with Gateway(endpoint, patience_s) as gateway:
            if objection := gateway.objection_to(listed.next_grid):
                found.obstacles.append(f"{area} would decline a run: {objection}")
            found.add_own_area(area, gateway, _question(area, listed, answer), outlook)
    for finding in answer.findings:
        area, cause = finding.obstacle.area, finding.obstacle.cause
        is_said = cause == Obstacle.CAUSE_AWAY or (area in gateways and cause in _OF_ONE_AREA)
        if not area or (with_areas and not is_said):
            found.add_finding(finding)
    found.warnings += outlook.warnings
    found.notes, found.series_ends = outlook.notes(), outlook.series_ends()
    return found


def _settled(room: ControlRoom, awaited: Collection[str]) -> GetReadinessResponse:
    """The coordinator paces the calls."""
    until_s = time.monotonic() + _READING_S
    while True:
        answer = room.readiness()
        obstacles = (finding.obstacle for finding in answer.findings)
        unsure = any(o.cause in _UNSURE and o.area in awaited for o in obstacles)
        if not unsure or time.monotonic() > until_s:
            return answer


def _question(
    area: str, listed: ListTieOutagesResponse, answer: GetReadinessResponse
) -> GridQuestion:
    grid = listed.next_grid
    # If no run could start, the horizon's end still dates the files' series.
    ended = UpcomingRun(start_unix_ms=listed.start.ToMilliseconds(), from_period=listed.periods)
    return GridQuestion(
        periods=listed.periods,
        period_minutes=listed.period_minutes,
        day_ms=grid.day.ToMilliseconds(),
        ties=[tie for tie in grid.ties if area in (tie.from_area, tie.to_area)],
        runs=answer.runs or [ended],
    )
