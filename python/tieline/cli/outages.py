"""`outage`."""

from __future__ import annotations

from collections.abc import Sequence
from datetime import datetime
from typing import TYPE_CHECKING, Annotated

from typer import Argument, Option

from tieline.cli import options
from tieline.cli.exits import tell
from tieline.client import Access, BadRequestError
from tieline.client.unit_outages import Outage, describe

if TYPE_CHECKING:  # These are slow to import.
    from tieline.client.outages import UnitOutages
    from tieline.operations.daily.outages import Listed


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
            "that is booked ahead, name it with --from. The time that a unit was out still counts, "
            "unless --until is at its beginning.",
        ),
    ] = False,
    as_json: options.Json = False,
) -> None:
    """Take a unit or a tie out of service or put it back, and list the outages."""
    from tieline.client.outage_change import Change
    from tieline.operations.daily import outages

    access = Access.open(folder)
    if name is None:
        if since or until or over:
            raise BadRequestError("UNIT or TIE: is needed with --from, --until and --over")
        is_one_area = bool(area) or len(access.areas) == 1
        _show(outages.listed(access, area), is_one_area=is_one_area, as_json=as_json)
        return
    change = Change(_moment("--from", since), _moment("--until", until), over)
    found = outages.change(access, area, name, change)
    if found.ties is None:
        (held,) = found.areas.values()
        tell(_text(held.outages, name, held.ended.get(name, [])), _facts(held), as_json=as_json)
    else:
        tell(_text(found.ties, name), {"ties": found.ties}, as_json=as_json)


def _moment(option: str, text: str) -> int | datetime | None:
    from tieline.study.fields import MOST_PERIODS

    if not text.isdecimal():
        return options.time(option, text) if text else None
    if int(text) > MOST_PERIODS:
        raise BadRequestError(f"{option}: period {text} is too far ahead")
    return int(text)


def _show(found: Listed, *, is_one_area: bool, as_json: bool) -> None:
    by_area = {area: _facts(held) for area, held in found.areas.items()}
    facts: dict[str, object] = next(iter(by_area.values())) if is_one_area else {"areas": by_area}
    outages = {f"{u} in {a}": own for a, h in found.areas.items() for u, own in h.outages.items()}
    if found.ties is not None:
        facts["ties"] = found.ties
        outages |= {f"Tie {tie}": own for tie, own in found.ties.items()}
    tell(_text(outages), facts, as_json=as_json)


def _facts(held: UnitOutages) -> dict[str, object]:
    return {"revision": held.revision, "outages": held.outages}


def _text(outages: dict[str, list[Outage]], changed: str = "", ended: Sequence[Outage] = ()) -> str:
    lines = [f"{name} is out {describe(o)}." for name, own in outages.items() for o in own]
    if changed and changed not in outages:
        lines.append(f"{changed} has no outage.")
    lines += [f"{changed} was out {describe(outage)}." for outage in ended]
    if changed:
        lines.append("The runs that start from now on take this into account.")
    for since in [outage["from"] for outage in ended[-1:]]:
        lines.append(
            f"If it was never out, take that back with --over --from {since} --until {since}."
        )
    return "\n".join(lines) or "There are no outages."
