"""Changing an area's file at its gateway while the service runs.

The gateway cannot read a model, so each change is made and checked here. It is stored only if the
file is still the one that it was made from. Runs under way keep the revision that they began with.
"""

import json
import logging
from collections.abc import Callable
from contextlib import suppress
from copy import deepcopy
from datetime import datetime
from typing import Any

from tieline.client import unit_outages
from tieline.client.coordinator import Coordinator
from tieline.client.endpoint import Endpoint
from tieline.client.errors import BadRequestError, UnavailableError
from tieline.client.gateway import Gateway
from tieline.client.outage_change import Periods
from tieline.common.engine_error import EngineError
from tieline.study import measurements, usual_values
from tieline.study.area_file import AreaFile, parse_area_sources
from tieline.study.documents import Source, merge_patch
from tieline.study.errors import InputError
from tieline.study.for_program import check_for_program
from tieline.study.forecast.patch import forecast_patch
from tieline.study.forecast.scenario import scenario_patch, with_measurements
from tieline.study.forecast.sheet import Notation
from tieline.study.going_back import to_load_again
from tieline.study.patch_start import check_start_is_stated
from tieline.study.times import MS
from tieline.study.unit_table import is_unit_table, unit_patch
from tieline.v1.border_pb2 import Brief, Tie
from tieline.v1.gateway_pb2 import GetAreaResponse, Present

log = logging.getLogger(__name__)

_GLANCE_PATIENCE_S = 5.0
_CONSENT = "share_market_flows"


def replace_file(
    gateway: Gateway,
    file: Source,
    coordinator: Endpoint | None = None,
    before: GetAreaResponse | None = None,
) -> int:
    """Loads a whole file, and returns its revision. The outages in force stay."""
    before = before or gateway.area()
    _check_revision(gateway, coordinator, file, for_program=before.for_program)
    return load_keeping_outages(gateway, file.content, before)


def go_back(
    gateway: Gateway,
    revision: int,
    coordinator: Endpoint | None = None,
    before: GetAreaResponse | None = None,
) -> int:
    """Loads an earlier revision as a new one. The outages and measurements in force stay."""
    if not 0 < revision < 2**63:
        raise BadRequestError(f"revision: there is no revision {revision}")
    before = before or gateway.area()
    earlier = Source(f"revision {revision}", gateway.area(revision=revision).json)
    if earlier.content == before.json:
        return before.revision
    file = to_load_again(stated := earlier.decode(), in_force := json.loads(before.json))
    unit_outages.warn_of_ended_since(earlier.name, stated, in_force)
    if file != stated:
        earlier = Source(earlier.name, json.dumps(file).encode())
    _check_revision(gateway, coordinator, earlier, for_program=before.for_program)
    return load_keeping_outages(gateway, earlier.content, before, states_nothing=True)


def patch_file(gateway: Gateway, patch: Source, coordinator: Endpoint | None = None) -> int:
    """Applies a JSON Merge Patch to the file for good, and returns the new revision."""
    return _patch_held(gateway, *_held(gateway), patch, coordinator)


def load_forecast(
    gateway: Gateway,
    forecast: Source,
    notation: Notation,
    horizon_start: Callable[[], datetime | None],
    scenario: str = "",
    coordinator: Endpoint | None = None,
    before: GetAreaResponse | None = None,
) -> int:
    """Sets the numbers that a CSV file has, for good or as a scenario's patch."""
    held, file = _held(gateway)
    if not (brief := _accepted(gateway, scenario)):
        raise BadRequestError("the length of a period is not known: run `tieline load` first")
    earlier = json.loads(gateway.area(scenario).json or b"{}") if scenario else {}
    if is_unit_table(forecast):
        patch = unit_patch(forecast, file.decode(), notation, brief.period_ms * MS, horizon_start)
        patch = with_measurements(patch, file, earlier, brief) if scenario else patch
    elif scenario:
        patch = scenario_patch(forecast, file, earlier, brief, notation, horizon_start)
    else:
        patch = forecast_patch(forecast, file, brief, notation, horizon_start)
    if scenario:
        return load_patch(gateway, scenario, patch, coordinator, before)
    return _patch_held(gateway, held, file, patch, coordinator)


def _patch_held(
    gateway: Gateway,
    held: GetAreaResponse,
    file: Source,
    patch: Source,
    coordinator: Endpoint | None,
) -> int:
    if held.has_moved:
        check_start_is_stated(file, patch)
    patch = _without_recorded(file, patch)
    old, changes = file.decode(), patch.decode()
    brief = _accepted(gateway) if usual_values.NOTE in old else None
    if brief and usual_values.follow_patch(old, changes, brief.period_ms * MS):
        patch = Source(patch.name, json.dumps(changes).encode())
    _check_revision(gateway, coordinator, file, patch, for_program=held.for_program)
    patched = measurements.after_patch(merge_patch(old, changes), old, changes)
    if "start" not in patched:
        patched = unit_outages.with_dates(patched, old, changes)
    unit_outages.warn_of_dropped(old, patched)
    if {"network", unit_outages.STATED} & changes.keys():
        check_lines(patched, Periods.of(held.present))
    return _load(gateway, json.dumps(patched).encode(), held)


def _without_recorded(file: Source, patch: Source) -> Source:
    """Those are a copy of the gateway's, which may have gained or lost some since."""
    changes = patch.decode()
    if unit_outages.RECORDED not in changes or not unit_outages.takes_outages(file.decode()):
        return patch
    del changes[unit_outages.RECORDED]
    if not changes:
        reason = "only `tieline outage` changes them"
        raise BadRequestError(f"{patch.name}: {unit_outages.RECORDED}: {reason}")
    log.warning(unit_outages.LEFT_OUT, patch.name)
    return Source(patch.name, json.dumps(changes).encode())


def load_patch(
    gateway: Gateway,
    scenario: str,
    patch: Source,
    coordinator: Endpoint | None = None,
    before: GetAreaResponse | None = None,
) -> int:
    """Loads the area's part of a scenario, and returns the revision that it was checked against."""
    held, file = _held(gateway)
    if held.has_moved:
        check_start_is_stated(file, patch)
    patch = _without_recorded(file, patch)
    _check_revision(gateway, coordinator, file, patch, scenario, for_program=held.for_program)
    gateway.load_area(patch.content, scenario, mark=(before or held).mark, revised=True)
    return held.revision


def load_keeping_outages(
    gateway: Gateway,
    checked: bytes,
    before: GetAreaResponse | None = None,
    *,
    states_nothing: bool = False,
) -> int:
    """A new forecast must not put a broken unit back in service.

    The gateway rejects it if more than the recorded outages has changed since `before`.
    """
    held = gateway.area()
    if before and before.revision != held.revision and _unrecorded(before) != _unrecorded(held):
        held = before
    # Most files have none, and need not be decoded.
    if b'outages"' in held.json or b'outages"' in checked:
        unit_outages.warn_of_copied("the file", new := json.loads(checked))
        unit_outages.warn_of_replacing(json.loads(held.json or b"{}"), new)
        check_lines_of_new(held, new)
        if unit_outages.takes_outages(new) and new.pop(unit_outages.RECORDED, None) is not None:
            checked = json.dumps(new).encode()
    return gateway.load_area(
        checked, replaces=held.revision, mark=held.mark, states_nothing=states_nothing
    )


def check_lines_of_new(held: GetAreaResponse, new: dict[str, Any]) -> None:
    """For a whole file, together with the outages that the gateway will keep."""
    whole = unit_outages.with_kept(json.loads(held.json or b"{}"), new)
    check_lines(whole, Periods.of(held.present))


def check_lines(file: dict[str, Any], periods: Periods, names: list[str] | None = None) -> None:
    """Rejects outages of these lines, by default of any, that split the network."""
    if out := unit_outages.lines(file).keys() & (names or unit_outages.in_force(file)):
        from tieline.client.line_outages import check_connected  # SciPy is slow to import.

        check_connected(file, periods, out)


def _unrecorded(held: GetAreaResponse) -> dict[str, Any]:
    return {**json.loads(held.json or b"{}"), unit_outages.RECORDED: None}


def misfit(gateway: Gateway, brief: Brief) -> str:
    """Why the file in force cannot serve a brief's periods and ties, or else ""."""
    undated = Brief(periods=brief.periods, period_ms=brief.period_ms, ties=brief.ties)
    try:
        file = _held(gateway)[1]
        if _is_model_file(file):  # Times ask more of such a file.
            undated.start_unix_ms = brief.start_unix_ms
        _check(_as_consented(undated, file.decode()), file)
    except (BadRequestError, EngineError) as error:
        return str(error)
    return ""


def change_file(
    gateway: Gateway, name: str, change: Callable[[dict[str, Any], Present], None]
) -> int:
    """Lets a function edit the file in force, and returns the new revision. Errors use `name`."""
    held, file = _held(gateway)
    change(document := file.decode(), held.present)
    # An outage must not wait for a file that fits newly accepted ties, or that can be planned with.
    as_stored = Source(name, json.dumps(unit_outages.without_withdrawals(document)).encode())
    _check(None, as_stored, stored=True)
    return _load(gateway, json.dumps(document).encode(), held)


def _load(gateway: Gateway, content: bytes, held: GetAreaResponse) -> int:
    """Tells the gateway that the new file's outages are meant to differ, if they do."""
    files = (json.loads(file if b'outages"' in file else b"{}") for file in (held.json, content))
    changes = unit_outages.describe_changes(*files)
    return gateway.load_area(
        content, replaces=held.revision, outage_changes=changes, mark=held.mark
    )


def _held(gateway: Gateway) -> tuple[GetAreaResponse, Source]:
    held = gateway.area()
    if not held.json:
        raise BadRequestError("the gateway has no file to patch: load a whole one first")
    return held, Source(f"revision {held.revision} at the gateway", held.json)


def _accepted(gateway: Gateway, scenario: str = "") -> Brief | None:
    """The periods and the ties of the runs that the area has agreed to answer, if it has."""
    files = gateway.acceptance().files
    grids = [f for f in files if f.scenario == scenario] or [f for f in files if not f.scenario]
    if not grids:
        return None
    last = grids[-1]  # While one grid replaces another, both are accepted.
    ties = [
        Tie(
            name=tie.name,
            from_area=tie.from_area,
            to_area=tie.to_area,
            limit_mw=[tie.limit_mw] * last.periods,
            reverse_limit_mw=[tie.reverse_limit_mw] * last.periods,
            reactance=1.0 if tie.has_reactance else None,
            loss_factor=tie.loss_factor,
        )
        for tie in last.ties
    ]
    return Brief(periods=last.periods, period_ms=last.period_ms, ties=ties)


def _check_revision(
    gateway: Gateway,
    coordinator: Endpoint | None,
    file: Source,
    patch: Source | None = None,
    scenario: str = "",
    *,
    for_program: bool,
) -> None:
    """An area accepts a tie before the grid has it, and may do so long after the grid has lost it.
    Neither must hold up its forecasts. Nor must a tie keep it from withdrawing a consent."""
    brief = _accepted(gateway, scenario)
    if brief and _is_model_file(file, patch):
        brief.start_unix_ms = _start_ms(gateway, coordinator)
    try:
        _check(brief, file, patch, for_program=for_program)
    except InputError as error:
        if brief is None:
            raise
        misfit = error
    else:
        return
    usual, in_grid = _accepted(gateway) or brief, None
    if coordinator:
        with suppress(UnavailableError), Coordinator(coordinator, _GLANCE_PATIENCE_S) as client:
            listed = client.tie_outages()
            in_grid = listed.ties if listed.period_minutes else None
    idle = [tie.name for tie in usual.ties if in_grid is not None and tie.name not in in_grid]
    needed = deepcopy(brief)
    needed.ClearField("ties")
    needed.ties.extend(tie for tie in brief.ties if tie.name not in idle)
    needed = _as_consented(needed, merge_patch(file.decode(), patch.decode() if patch else {}))
    if needed == brief:
        raise misfit
    _check(needed, file, patch, for_program=for_program)
    log.warning("runs with all the ties that you have accepted will be declined: %s", misfit)


def _is_model_file(*sources: Source | None) -> bool:
    return any(b'"packed_model"' in source.content for source in sources if source)


def _start_ms(gateway: Gateway, coordinator: Endpoint | None) -> int:
    """That of some horizon, or 0 if the study is not known to have times."""
    if coordinator:
        with suppress(UnavailableError), Coordinator(coordinator, _GLANCE_PATIENCE_S) as client:
            return client.tie_outages().start.ToMilliseconds()
    with suppress(UnavailableError, BadRequestError):
        return gateway.flows_in_force().start.ToMilliseconds()
    return 0


def _as_consented(brief: Brief, document: dict[str, Any]) -> Brief:
    """A file that withdraws the consent to market flows is not meant to serve a reactance."""
    brief = deepcopy(brief)
    if document.get(_CONSENT) is False:
        for tie in brief.ties:
            tie.ClearField("reactance")
    return brief


def _check(
    brief: Brief | None,
    file: Source,
    patch: Source | None = None,
    *,
    stored: bool = False,
    for_program: bool = False,
) -> None:
    """Without a brief, the file is checked by itself, which an own solver cannot do."""
    if brief is None:
        new: dict[str, Any] = file.decode()
        if "solver" in new:
            if "outages" in merge_patch(new, patch.decode() if patch else {}):
                raise BadRequestError(f"{file.name}: outages: is for pglib-uc files")
            return
        periods = new.get("time_periods")
        brief = Brief(periods=periods if isinstance(periods, int) and 0 < periods < 2**17 else 0)
    area = parse_area_sources(brief, file, patch, stored=stored)
    if for_program and isinstance(area, AreaFile):
        check_for_program((patch or file).name, area)
