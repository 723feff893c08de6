"""`revise` and `outage`: what an operator tells its own gateway while the service runs."""

import json
from datetime import timedelta
from pathlib import Path
from typing import Annotated

from typer import Argument, Option

from tieline.cli import options
from tieline.client import Access, BadRequestError, Gateway
from tieline.client.results import start_of
from tieline.v1.coordinator_pb2 import Schedule


def revise(
    path: Annotated[Path, Argument(metavar="FILE", help="The area's file, or a patch on it.")],
    folder: options.Dir,
    area: options.Area = None,
    patch: Annotated[
        bool, Option("--patch", help="FILE is a JSON Merge Patch, such as a new wind forecast.")
    ] = False,
    scenario: Annotated[
        str, Option(metavar="NAME", help="FILE is a patch for this scenario's runs only.")
    ] = "",
    as_json: options.Json = False,
) -> None:
    """Load a forecast or a scenario at your area's gateway, for the runs that start from now on."""
    from tieline.client import revising
    from tieline.study.documents import Source

    access, file = Access.open(folder), Source.read(path)
    area = access.own_area(area)
    with Gateway(access.endpoint(area)) as gateway:
        if scenario:
            revision = revising.load_patch(gateway, scenario, file)
        else:
            revision = (revising.patch_file if patch else revising.replace_file)(gateway, file)
    report = {"area": area, "revision": revision, "scenario": scenario or None}
    loaded = f"scenario {scenario} on revision" if scenario else "revision"
    print(json.dumps(report) if as_json else f"{area} now has {loaded} {revision}.")


def outage(
    folder: options.Dir,
    unit: Annotated[
        str | None, Argument(metavar="[UNIT]", help="A thermal unit. Without one, only list.")
    ] = None,
    area: options.Area = None,
    since: Annotated[
        str, Option("--from", metavar="WHEN", help="A period of the latest version, or a time.")
    ] = "",
    until: Annotated[str, Option(metavar="WHEN", help="When it is back, if that is known.")] = "",
    over: Annotated[bool, Option("--over", help="The unit is available again.")] = False,
    as_json: options.Json = False,
) -> None:
    """Take one of your area's units out of service or put it back, and list the outages."""
    from tieline.client import revising
    from tieline.study.documents import Source

    if bool(since) + over != bool(unit) or (until and not since):
        raise BadRequestError("UNIT: goes with either --from, and perhaps --until, or --over")
    access = Access.open(folder)
    with Gateway(access.endpoint(access.own_area(area))) as gateway:
        if unit:
            entry = None if over else _entry(gateway, since, until)
            change = json.dumps({"outages": {unit: entry}}).encode()
            if over and unit not in _outages(gateway.area().json):
                raise BadRequestError(f"UNIT: {unit} has no outage")
            revising.patch_file(gateway, Source("the outage", change))
        held = gateway.area()
    outages = _outages(held.json)
    if as_json:
        print(json.dumps({"revision": held.revision, "outages": outages}))
        return
    for name, when in outages.items():
        print(f"{name} is out from {when['from']} until {when.get('until') or 'further notice'}.")
    print(f"Revision {held.revision} has {len(outages) or 'no'} outage{'s'[: len(outages) != 1]}.")


def _outages(file: bytes) -> dict[str, dict[str, int | str]]:
    outages: dict[str, dict[str, int | str]] = json.loads(file or b"{}").get("outages", {})
    return outages


def _entry(gateway: Gateway, since: str, until: str) -> dict[str, int | str | None]:
    latest = gateway.schedule() if since.isdecimal() or until.isdecimal() else Schedule()
    back = _moment("--until", until, latest) if until else None
    return {"from": _moment("--from", since, latest), "until": back}


def _moment(option: str, text: str, latest: Schedule) -> int | str:
    """A period becomes a time if it has one, since a roll of the horizon renumbers periods."""
    from tieline.study.fields import MOST_PERIODS
    from tieline.study.times import time_text

    if not text.isdecimal():
        return time_text(options.time(option, text))
    if int(text) > MOST_PERIODS:
        raise BadRequestError(f"{option}: period {text} is too far ahead")
    if start := start_of(latest):
        return time_text(start + int(text) * timedelta(minutes=latest.period_minutes))
    return int(text)
