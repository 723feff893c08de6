"""Gathering what only the areas hold, each from its own gateway with its own credentials."""

import json
import logging
import math
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path
from typing import Any, TypeVar

from tieline.client import shortages
from tieline.client.access import Access
from tieline.client.control_room import ControlRoom
from tieline.client.coordinator import Coordinator
from tieline.client.errors import BadRequestError, UnavailableError
from tieline.client.gateway import Gateway
from tieline.v1.border_pb2 import Flow
from tieline.v1.coordinator_pb2 import ListTieOutagesResponse, Run, Schedule
from tieline.v1.gateway_pb2 import GetPlanResponse

log = logging.getLogger(__name__)

_WARNING_PATIENCE_S = 3.0
# An area that was absent from a run is most likely still out of reach.
_ABSENT_PATIENCE_S = 3.0
_FAILOVER_S = 15.0  # Any other gets as long as a run would give it.

Reply = TypeVar("Reply")


def ask_gateways(
    access: Access, areas: list[str], ask: Callable[[Gateway, str], Reply]
) -> dict[str, Reply]:
    """Puts a question to several areas at once."""

    def ask_one(area: str) -> Reply:
        with Gateway(access.endpoint(area)) as gateway:
            return ask(gateway, area)

    with ThreadPoolExecutor() as pool:
        return dict(zip(areas, pool.map(ask_one, areas), strict=True))


def flows_by_tie(flows: Iterable[Flow]) -> dict[str, list[float]]:
    return {flow.tie: list(flow.mw) for flow in flows}


def price_fields(schedule: Schedule) -> dict[str, Any]:
    """The prices of schedule.json. Any that were not stored are unknown."""
    if schedule.absent:
        return {}
    end_prices, agreed = {}, {}
    for flow in schedule.flows:
        prices, unknown = flow.prices, [math.nan] * len(flow.mw)
        end_prices[flow.tie] = {
            end: known_prices(series or unknown)
            for end, series in (("from", prices.from_per_mwh), ("to", prices.to_per_mwh))
        }
        agreed[flow.tie] = list(prices.agreed) or [False] * len(flow.mw)
    fields: dict[str, Any] = {"end_prices": end_prices, "prices_agreed": agreed}
    if shadow := {each.limit: known_prices(each.per_mwh) for each in schedule.shadow_prices}:
        fields["shadow_prices"] = shadow
    return fields


def known_prices(prices: Iterable[float]) -> list[float | None]:
    """JSON has no NaN."""
    return [None if math.isnan(price) else price for price in prices]


def start_of(horizon: Run | Schedule | ListTieOutagesResponse) -> datetime | None:
    """When period 0 begins, unless the study has no times."""
    return horizon.start.ToDatetime(UTC) if horizon.HasField("start") else None


def areas_in(access: Access, version: int) -> list[str]:
    """The areas that may have a plan for a version. One that has left may no longer answer."""
    if not access.former_areas:
        return access.areas
    with ControlRoom(access.endpoint()) as room:
        return [area for area in room.detail(version).grid.areas if area in access.gateways]


def absent_now(access: Access, areas: list[str]) -> list[str]:
    """Those of several areas that have standing votes, and whose gateways do not answer."""

    def is_silent(_: Gateway, area: str) -> bool:
        patience_s = _ABSENT_PATIENCE_S if voters[area].absent else _FAILOVER_S
        with suppress(UnavailableError), Gateway(access.endpoint(area), patience_s) as gateway:
            gateway.scenarios()
            return False
        return True

    if len(areas) < 2:
        return []
    with ControlRoom(access.endpoint()) as room:
        voters = {area.name: area for area in room.health().areas if area.HasField("standing_vote")}
    silent = ask_gateways(access, [area for area in areas if area in voters], is_silent)
    return [area for area in silent if silent[area]]


def in_reach(access: Access) -> list[str]:
    """The areas that a listing of all should ask. It warns of the others."""
    absent = absent_now(access, access.areas)
    for area in absent:
        log.warning("%s is out of reach, and is left out", area)
    return [area for area in access.areas if area not in absent]


def save_run(access: Access, run: Run, out: Path) -> None:
    """Writes the result folder of a committed or evaluated run."""
    start = run.start if start_of(run) else None
    schedule = Schedule(version=run.version, flows=run.flows, start=start, held=run.held)
    schedule.absent_areas.extend(run.absent)
    schedule.unscheduled.extend(run.unscheduled)
    schedule.shadow_prices.extend(run.shadow_prices)
    if run.version:
        save_version(access, schedule, areas_in(access, run.version), out, run.request.from_period)
    else:
        took_part = [a for a in access.gateways if a in run.progress.solves and a not in run.absent]
        plans = ask_gateways(access, took_part, lambda g, _: g.what_if_plan(run.id))
        _write(out, None, schedule, plans, run.request.from_period)


def save_version(
    access: Access,
    schedule: Schedule,
    areas: list[str],
    out: Path,
    from_period: int = 0,
    *,
    served_by: str | None = None,
) -> None:
    """Writes a result folder with these areas' plans. Version 0 has none.

    It warns of any shortage that they have from `from_period` on. An area that was absent is
    back once its gateway serves the version, as `served_by` has. Its plan may take longer.
    """

    def plan_if_any(gateway: Gateway, _: str) -> bytes | None:
        try:
            return gateway.plan(schedule.version)
        except BadRequestError:
            if gateway.schedule(schedule.version).absent:
                return None
            raise

    def plan_if_back(gateway: Gateway, area: str) -> bytes | None:
        if area in schedule.absent_areas and area != served_by:
            try:
                with Gateway(access.endpoint(area), _ABSENT_PATIENCE_S) as hasty:
                    hasty.schedule(schedule.version)
            except UnavailableError:
                log.warning("%s is absent, so the result lacks its plan", area)
                return None
        return plan_if_any(gateway, area)

    asked = areas if schedule.version else []
    plans = ask_gateways(access, asked, plan_if_back)
    _write(
        out, schedule.version, schedule, {area: p for area, p in plans.items() if p}, from_period
    )


def save_in_force(area: str, schedule: Schedule, plan: GetPlanResponse, out: Path) -> None:
    """Writes an area's flows and plan in force, and in `next-roll` those of the next horizon."""
    from tieline.study.result import NEXT_ROLL, Result, write_result  # slow to import

    _write(out, schedule.version, schedule, {area: plan.json} if plan.json else {})
    if plan.rolled_json:
        flows_mw = {f.tie: [*f.mw, *f.tail_mw][len(f.tail_mw) :] for f in schedule.flows}
        start = datetime.fromisoformat(json.loads(plan.rolled_json)["start"])
        write_result(out / NEXT_ROLL, Result(None, flows_mw, {area: plan.rolled_json}, start))


def check_own_scenario(access: Access, coordinator: Coordinator, scenario: str) -> None:
    """A misspelt name must not cost an operator one of its what-ifs."""
    if scenario and access.is_one_area() and scenario not in coordinator.scenarios().scenarios:
        with Gateway(access.endpoint(access.own_area())) as gateway:
            if scenario not in gateway.scenarios().scenarios:
                raise BadRequestError(
                    f"scenario: {scenario!r} is unknown: load it with `tieline revise --scenario`"
                )


def failures(access: Access, run: Run) -> dict[str, str]:
    """What went wrong in each of our areas that a refusal blames, in its own words."""

    def failure(gateway: Gateway, _: str) -> str:
        try:
            return gateway.failure(run.id)
        except BadRequestError:
            return ""  # No worker has reported anything, as when the area has none.
        except UnavailableError as error:
            return f"its gateway gives no details ({error})"

    ours = [area for area in run.areas_at_fault if area in access.areas]
    asked = [area for area in ours if not run.reason.startswith(f"{area} is out of reach")]
    texts = ask_gateways(access, asked, failure)
    return {area: text for area, text in texts.items() if text}


def warn_of_own_shortages(access: Access, run: Run) -> None:
    """For the operator of one area. The outcome stands even if its gateway cannot be asked."""
    area = access.own_area()
    try:
        with Gateway(access.endpoint(area), _WARNING_PATIENCE_S) as gateway:
            entries = gateway.answered()
    except (BadRequestError, UnavailableError) as error:
        log.warning("%s: cannot tell whether its plan has a shortage: %s", area, error)
        return
    for entry in entries:
        if entry.run == run.id:
            shortages.warn(area, shortages.of_entry(entry))


def _write(
    out: Path,
    version: int | None,
    schedule: Schedule,
    plans: dict[str, bytes],
    from_period: int = 0,
) -> None:
    from tieline.study import Result, write_result  # slow to import

    flows_mw = flows_by_tie(schedule.flows)
    fields = {} if version == 0 else price_fields(schedule)
    fields |= {"held": tuple(schedule.held), "absent": tuple(schedule.absent_areas)}
    fields |= {"unscheduled": tuple(schedule.unscheduled)}
    write_result(out, Result(version, flows_mw, plans, start_of(schedule), **fields))
    for area, plan_json in plans.items():
        shortages.warn(area, shortages.of_document(plan_json, from_period))
