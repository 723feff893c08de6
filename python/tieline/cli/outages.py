"""`outage`."""

from __future__ import annotations

import json
from datetime import datetime
from typing import TYPE_CHECKING, Annotated

from typer import Argument, Option

from tieline.cli import options
from tieline.client import Access, BadRequestError, Coordinator, Gateway
from tieline.client.results import ask_gateways, in_reach
from tieline.client.unit_outages import Outage, describe, without_marks

# That module is slow to import, so the functions that need it import it themselves.
if TYPE_CHECKING:
    from tieline.client.outages import Change


def outage(
    folder: options.Dir,
    name: Annotated[
        str | None,
        Argument(
            metavar="[UNIT|TIE]",
            help="A generator, a store, a line or a tie. Without one, the outages are listed.",
        ),
    ] = None,
    area: options.Area = None,
    since: Annotated[
        str,
        Option(
            "--from",
            metavar="WHEN",
            help="When the outage begins: a time, or a period of the latest version. The "
            "default is period 0, or now if that is earlier. With --over, it selects the outage to "
            "end.",
        ),
    ] = "",
    until: Annotated[
        str, Option(metavar="WHEN", help="When the outage ends, if that is known.")
    ] = "",
    over: Annotated[
        bool,
        Option(
            "--over",
            help="End the outages that are under way, or were recorded as trips. To cancel one "
            "that is booked ahead, name it with --from.",
        ),
    ] = False,
    as_json: options.Json = False,
) -> None:
    """Take a unit or a tie out of service or put it back, and list the outages."""
    from tieline.client.outages import Change

    access = Access.open(folder)
    if name is None:
        if since or until or over:
            raise BadRequestError("UNIT or TIE: is needed with --from, --until and --over")
        _list(access, area, as_json=as_json)
        return
    change = Change(_moment("--from", since), _moment("--until", until), over)
    if owner := _area_of(access, area, name):
        _change_unit(access, owner, name, change, as_json=as_json)
    else:
        _change_tie(access, name, change, as_json=as_json)


def _moment(option: str, text: str) -> int | datetime | None:
    from tieline.study.fields import MOST_PERIODS

    if not text.isdecimal():
        return options.time(option, text) if text else None
    if int(text) > MOST_PERIODS:
        raise BadRequestError(f"{option}: period {text} is too far ahead")
    return int(text)


def _area_of(access: Access, area: str | None, name: str) -> str | None:
    """The area whose unit has this name, or None for a tie. If there are both, --area decides."""
    from tieline.client.outages import TieOutages, UnitOutages
    from tieline.common.known_fields import suggestion

    known: list[str] = []
    if area or access.is_one_area():
        # A unit's outage must not depend on the coordinator.
        with Gateway(access.endpoint(area := access.own_area(area))) as gateway:
            known = UnitOutages.read(gateway).names
        if name in known:
            return area
    if access.coordinator:
        with Coordinator(access.endpoint()) as coordinator:
            ties = TieOutages.read(coordinator).names
        if name in ties and access.is_one_area():
            raise BadRequestError(f"{name}: is a tie, whose outages a dispatcher records")
        if name in ties:
            return None
        known += ties
    if not area and len(access.areas) == 1:
        return access.areas[0]
    if not area:
        hint = suggestion(name, known) or "; for a unit, give --area"
        raise BadRequestError(f"{name}: is not a tie{hint}")
    hint = suggestion(name, known) or "; an area with its own solver revises its file instead"
    raise BadRequestError(
        f"{name}: is neither a generator, store or line of {area} nor a tie{hint}"
    )


def _change_unit(access: Access, area: str, unit: str, change: Change, *, as_json: bool) -> None:
    from tieline.client.outages import UnitOutages, change_unit

    with Gateway(access.endpoint(area)) as gateway:
        change_unit(gateway, unit, change, access.coordinator)
        held = UnitOutages.read_current(gateway)
    facts = {"revision": held.revision, "outages": held.outages}
    print(json.dumps(facts) if as_json else _text(held.outages, unit))


def _change_tie(access: Access, tie: str, change: Change, *, as_json: bool) -> None:
    from tieline.client.outages import change_tie

    with Coordinator(access.endpoint()) as coordinator:
        change_tie(coordinator, tie, change)
        outages = _current_of_ties(coordinator)
    print(json.dumps({"ties": outages}) if as_json else _text(outages, tie))


def _current_of_ties(coordinator: Coordinator) -> dict[str, list[Outage]]:
    from tieline.client.outages import TieOutages

    held = TieOutages.read(coordinator)
    return without_marks(held.periods.without_past(held.outages))


def _list(access: Access, area: str | None, *, as_json: bool) -> None:
    """With --area, that area's units. Otherwise the ties, and every area that the keys reach."""
    from tieline.client.outages import UnitOutages

    areas = [access.own_area(area)] if area else in_reach(access)
    held = ask_gateways(access, areas, lambda gateway, _: UnitOutages.read_current(gateway))
    by_area = {a: {"revision": h.revision, "outages": h.outages} for a, h in held.items()}
    is_one = area or len(access.areas) == 1
    facts: dict[str, object] = {**by_area[areas[0]]} if is_one else {"areas": by_area}
    outages = {f"{unit} in {a}": own for a, h in held.items() for unit, own in h.outages.items()}
    if access.coordinator and not area:
        with Coordinator(access.endpoint()) as coordinator:
            facts["ties"] = ties = _current_of_ties(coordinator)
        outages |= {f"Tie {tie}": own for tie, own in ties.items()}
    print(json.dumps(facts) if as_json else _text(outages))


def _text(outages: dict[str, list[Outage]], changed: str = "") -> str:
    lines = [f"{name} is out {describe(o)}." for name, own in outages.items() for o in own]
    if changed and changed not in outages:
        lines.append(f"{changed} has no outage.")
    if changed:
        lines.append("The runs that start from now on take this into account.")
    return "\n".join(lines) or "There are no outages."
