"""`schedule`."""

import json
import logging
import sys
import time
from contextlib import suppress
from typing import Annotated

from typer import Option

from tieline.cli import options
from tieline.cli.outcome import held_note
from tieline.client import (
    Access,
    BadRequestError,
    ControlRoom,
    Endpoint,
    UnavailableError,
    group_client,
    results,
)
from tieline.client.improving import gap_note_of
from tieline.v1.control_room_pb2 import Price

log = logging.getLogger(__name__)

# A reader is promised an answer within 10 s, and Python may be slow to start on a busy machine.
PATIENCE_S = 7.0
_LEAST_PATIENCE_S = 1.5  # for the prices, and all that an area spends on a coordinator out of reach


def schedule(
    folder: options.Dir,
    version: Annotated[
        int | None,
        Option(metavar="N", min=1, max=2**63, help="The version. The default is the latest."),
    ] = None,
    node: Annotated[str | None, Option(metavar="NAME", help="Ask this replica only.")] = None,
    out: options.Out = None,
    as_json: options.Json = False,
) -> None:
    """Print a committed version: a table on a terminal, and otherwise JSON."""
    options.check_out(out)
    access = Access.open(folder)
    if node:
        area = access.group_of(node)
        endpoint = access.endpoint(area).only(node)
    else:
        # An area's own gateway can answer even while the area is cut off.
        area = access.own_area() if access.is_one_area() else None
        endpoint = access.endpoint(area)
    due = time.monotonic() + PATIENCE_S
    with group_client(area, endpoint, PATIENCE_S) as source:
        found = source.schedule(version or 0)
    in_json, prices = as_json or not sys.stdout.isatty(), []
    if (out or in_json) and not area:
        with ControlRoom(endpoint, max(due - time.monotonic(), _LEAST_PATIENCE_S)) as room:
            prices = results.prices_of(room, found.version)
    elif (out or in_json) and not node:
        prices = _own_prices(access, found.version)
    if out:
        areas = [area] if area else results.areas_in(access, found.version)
        results.save_version(access, found, areas, out, prices=prices)
    if in_json:
        start = {"start": found.start.ToJsonString()} if found.HasField("start") else {}
        flows = results.flows_by_tie(found.flows)
        held = {"held": list(found.held)} if found.held else {}
        priced = results.price_fields(found, prices) if found.version else {}
        print(json.dumps({"version": found.version, **start, **held, "flows": flows, **priced}))
    else:
        from tieline.cli import screen

        screen.show_schedule(found)
        gap_note = None if area else _gap_note(endpoint, found.version)
        for note in filter(None, [held_note(found.held), gap_note]):
            print(note)


def _own_prices(access: Access, version: int) -> list[Price]:
    """An area's flows stand without them, as they must while it is cut off."""
    try:
        with ControlRoom(access.endpoint(), _LEAST_PATIENCE_S) as room:
            return results.prices_of(room, version)
    except (BadRequestError, UnavailableError) as error:
        log.warning("the prices are unknown, because only the coordinator has them: %s", error)
        return []


def _gap_note(coordinator: Endpoint, version: int) -> str | None:
    """Only the run that made a version knows its gap. The flows stand without it."""
    with suppress(BadRequestError, UnavailableError), ControlRoom(coordinator, PATIENCE_S) as room:
        return gap_note_of(room.detail(version).run)
    return None
