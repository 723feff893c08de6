"""`schedule`."""

import json
import logging
import math
import sys
from contextlib import suppress
from itertools import islice
from pathlib import Path
from typing import Annotated

from typer import Option

from tieline.cli import options
from tieline.cli.outcome import frozen_notes, lapse_note
from tieline.client import (
    Access,
    BadRequestError,
    ControlRoom,
    Endpoint,
    Gateway,
    UnavailableError,
    following,
    group_client,
    results,
)
from tieline.client.improving import gap_note_of
from tieline.operations.health import votes
from tieline.v1.coordinator_pb2 import Schedule

log = logging.getLogger(__name__)

# A reader is promised an answer within 10 s, and Python may be slow to start on a busy machine.
PATIENCE_S = 7.0
_GLANCE_S = 1.0


def schedule(
    folder: options.Dir,
    version: Annotated[
        int | None,
        Option(metavar="N", min=1, max=2**63, help="The version. The default is the latest."),
    ] = None,
    after: Annotated[
        int | None,
        Option(metavar="N", min=0, max=2**63, help="Wait for the first version after this one."),
    ] = None,
    follow: Annotated[
        bool,
        Option(
            "--follow",
            help="Print each new version on a line of its own, without end. With --out, "
            "write it to RESULT/VERSION.",
        ),
    ] = False,
    timeout: Annotated[
        str,
        Option(metavar="TIME", help="Exit with status 4 if no new version comes for this long."),
    ] = "",
    in_force: Annotated[
        bool,
        Option(
            "--in-force",
            help="Give your area's flows and plan in force, which it knows even while it is cut "
            "off with a standing vote. That is the published plan, or one that you have adopted. "
            "The version's number may not be the latest.",
        ),
    ] = False,
    node: Annotated[str | None, Option(metavar="NAME", help="Ask this replica only.")] = None,
    out: options.Out = None,
    as_json: options.Json = False,
) -> None:
    """Print a committed version: a table on a terminal, and otherwise JSON.

    With an operator's credentials it asks the area's gateway, which knows only the area's own ties,
    but can usually answer while the coordinator is out of reach. If no replica can be sure of the
    answer within 7 s, the exit status is 4.

    --after and --follow wait through any outage. Numbers can skip after a restore, so a script that
    must miss nothing gives --after the last number that it has dealt with.
    """
    waits = follow or after is not None
    if version and waits:
        raise BadRequestError("--version: cannot go with --after or --follow")
    if in_force and (version or waits):
        raise BadRequestError("--in-force: cannot go with --version, --after or --follow")
    if timeout and not waits:
        raise BadRequestError("--timeout: needs --after or --follow")
    timeout_s = options.seconds("--timeout", timeout) if timeout else math.inf
    options.check_out(out)
    access = Access.open(folder)
    if node:
        area = access.group_of(node)
        endpoint = access.endpoint(area).only(node)
    else:
        # An area's own gateway can answer even while the area is cut off.
        area = access.own_area() if access.is_one_area() else None
        endpoint = access.endpoint(area)
    if in_force:
        _show(access, area, _in_force(area, endpoint, out), None, as_json=as_json)
        return
    with group_client(area, endpoint, PATIENCE_S) as source:
        if not waits:
            _show(access, area, source.schedule(version or 0), out, as_json=as_json)
            return
        after = following.latest(source, timeout_s) if after is None else after
        for found in islice(following.versions(source, after, timeout_s), None if follow else 1):
            result = out / str(found.version) if out and follow else out
            _show_persistently(access, area, found, result, timeout_s, as_json=as_json)


def _in_force(area: str | None, endpoint: Endpoint, out: Path | None) -> Schedule:
    if not area:
        raise BadRequestError("--in-force: needs one area's credentials, or a gateway as --node")
    with Gateway(endpoint, PATIENCE_S) as gateway:
        if out:
            found, plan = gateway.in_force()
            results.save_in_force(area, found, plan, out)
        else:
            found = gateway.flows_in_force()
    _warn_of_vote(endpoint)
    return found


def _warn_of_vote(endpoint: Endpoint) -> None:
    """The plan in force may not suit the latest files. The flows stand without this."""
    with suppress(BadRequestError, UnavailableError), Gateway(endpoint, _GLANCE_S) as gateway:
        for vote in gateway.status().standing_votes:
            for warning in votes.own_warnings(vote, None):
                log.warning("%s. See `tieline status`.", warning.rstrip("."))


def _show_persistently(
    access: Access,
    area: str | None,
    found: Schedule,
    out: Path | None,
    timeout_s: float,
    *,
    as_json: bool,
) -> None:
    """The plans come from the gateways, which may be away just then."""

    def show(_: float) -> bool:
        _show(access, area, found, out, as_json=as_json)
        return True

    following.persist(show, timeout_s)
    sys.stdout.flush()


def _show(
    access: Access, area: str | None, found: Schedule, out: Path | None, *, as_json: bool
) -> None:
    if out:
        areas = [area] if area else results.areas_in(access, found.version)
        results.save_version(access, found, areas, out, served_by=area)
    if as_json or not sys.stdout.isatty():
        start = {"start": found.start.ToJsonString()} if found.HasField("start") else {}
        flows = results.flows_by_tie(found.flows)
        lists = {"held": list(found.held), "absent": list(found.absent_areas)}
        lapse = {"unscheduled": list(found.unscheduled)}
        listed = {key: items for key, items in (lists | lapse).items() if items}
        prices = results.price_fields(found) if found.version else {}
        print(json.dumps({"version": found.version, **start, **listed, "flows": flows, **prices}))
    else:
        from tieline.cli import screen

        screen.show_schedule(found)
        gap_note = None if area else _gap_note(access.endpoint(), found.version)
        notes = [*frozen_notes(found.held, found.absent_areas), lapse_note(found.unscheduled)]
        for note in filter(None, [*notes, gap_note]):
            print(note)


def _gap_note(coordinator: Endpoint, version: int) -> str | None:
    """Only the run that made a version knows its gap. The flows stand without it."""
    with suppress(BadRequestError, UnavailableError), ControlRoom(coordinator, PATIENCE_S) as room:
        return gap_note_of(room.detail(version).run)
    return None
