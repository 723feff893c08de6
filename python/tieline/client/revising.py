"""Changing an area's file at its gateway while the service runs.

The gateway cannot read a model, so each change is made and checked here. It is stored only if the
file is still the one that it was made from. Runs under way keep the revision that they began with.
"""

import json
from collections.abc import Callable
from typing import Any

from tieline.client import unit_outages
from tieline.client.errors import BadRequestError
from tieline.client.gateway import Gateway
from tieline.study.area_file import parse_area_sources
from tieline.study.documents import Source, merge_patch
from tieline.v1.border_pb2 import Brief, Tie
from tieline.v1.gateway_pb2 import GetAreaResponse


def replace_file(gateway: Gateway, file: Source) -> int:
    """Loads a whole file, and returns its revision. The outages in force stay."""
    _check(gateway, file, None, gateway.area().json or file.content)
    return load_keeping_outages(gateway, file.content)


def patch_file(gateway: Gateway, patch: Source) -> int:
    """Applies a JSON Merge Patch to the file for good, and returns the new revision."""
    held, file = _held(gateway)
    _check(gateway, file, patch, file.content)
    old = file.decode()
    patched = merge_patch(old, patch.decode())
    unit_outages.warn_of_dropped(old, patched)
    return _load(gateway, json.dumps(patched).encode(), held)


def load_patch(gateway: Gateway, scenario: str, patch: Source) -> int:
    """Loads the area's part of a scenario, and returns the revision that it was checked against."""
    held, file = _held(gateway)
    _check(gateway, file, patch, file.content)
    gateway.load_area(patch.content, scenario, mark=held.mark)
    return held.revision


def load_keeping_outages(gateway: Gateway, checked: bytes) -> int:
    """A new forecast must not put a broken unit back in service."""
    held = gateway.area()
    if b'outages"' in held.json:  # Most files have none, and need not be decoded.
        new = json.loads(checked)
        kept = unit_outages.carried_over(json.loads(held.json), new)
        checked = checked if kept == new else json.dumps(kept).encode()
    return _load(gateway, checked, held)


def change_file(gateway: Gateway, name: str, change: Callable[[dict[str, Any]], None]) -> int:
    """Lets a function edit the file in force, and returns the new revision. Errors use `name`."""
    held, file = _held(gateway)
    change(document := file.decode())
    changed = Source(name, json.dumps(document).encode())
    _check(gateway, changed, None, file.content)
    return _load(gateway, changed.content, held)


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


def _check(gateway: Gateway, file: Source, patch: Source | None, earlier: bytes) -> None:
    """The grid is not at hand, but a file without `start` has as many periods as the last such."""
    new: dict[str, Any] = file.decode()
    if "solver" in new:
        _check_own(gateway, file, patch)
        return
    old = json.loads(earlier)
    periods = (new if old.get("start") else old).get("time_periods")
    brief = Brief(periods=periods if isinstance(periods, int) and 0 < periods < 2**17 else 0)
    parse_area_sources(brief, file, patch)


def _check_own(gateway: Gateway, file: Source, patch: Source | None) -> None:
    """An own solver must be told its ties and periods, which the latest version shows."""
    latest = gateway.schedule()
    if not latest.flows:
        if "outages" in merge_patch(file.decode(), patch.decode() if patch else {}):
            raise BadRequestError(f"{file.name}: outages: is for pglib-uc files")
        return
    # The version may still have the past flows of a tie that the grid has lost since.
    grids = [limits for limits in gateway.acceptance().files if not limits.scenario]
    ties = [flow.tie for flow in latest.flows]
    ties = [tie for tie in ties if all(any(t.name == tie for t in grid.ties) for grid in grids)]
    brief = Brief(
        periods=len(latest.flows[0].mw),
        period_ms=round(latest.period_minutes * 60_000),
        ties=[Tie(name=tie) for tie in ties],
    )
    parse_area_sources(brief, file, patch)
