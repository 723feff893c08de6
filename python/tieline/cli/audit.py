"""`audit`: who changed the files, the outages, the timetable and the trust."""

import json
from typing import Annotated

from typer import Option

from tieline.cli import options
from tieline.client import Access, group_client, results
from tieline.v1.audit_pb2 import AuditEntry


def audit(
    folder: options.Dir,
    area: Annotated[str, Option(metavar="NAME", help="List only this area's log.")] = "",
    limit: Annotated[int, Option(min=1, help="The number of entries to list from each log.")] = 20,
    as_json: options.Json = False,
) -> None:
    """List who changed the files, the outages, the timetable and the trusted certificates."""
    access = Access.open(folder)
    owners: list[str | None] = [access.own_area(area)] if area else [*results.in_reach(access)]
    if not area and not access.is_one_area():
        owners.append(None)
    found = [(entry, owner) for owner in owners for entry in _newest(access, owner, limit)]
    if len(owners) > 1:  # Within one log the numbers give the order, whatever the clocks said.
        found.sort(key=lambda pair: pair[0].at.ToNanoseconds(), reverse=True)
    reports = [_report(entry, owner) for entry, owner in found]
    if as_json:
        print(json.dumps({"entries": reports}))
        return
    for report in reports:
        log = report["area"] or "coordinator"
        line = f"{report['at']}  {log} #{report['number']}  {report['by']}: {report['text']}"
        print(_printable(line))


def _printable(line: str) -> str:
    """Names come from callers, and a line break in one would look like somebody else's entry."""
    return "".join(c if c.isprintable() else c.encode("unicode_escape").decode() for c in line)


def _newest(access: Access, area: str | None, limit: int) -> list[AuditEntry]:
    entries: list[AuditEntry] = []
    with group_client(area, access.endpoint(area)) as group:
        while len(entries) < limit and (
            page := group.audit(
                min(limit - len(entries), 1000), entries[-1].number if entries else 0
            )
        ):
            entries += page
    return entries


def _report(entry: AuditEntry, area: str | None) -> dict[str, object]:
    return {
        "area": area,
        "number": entry.number,
        "at": f"{entry.at.ToDatetime():%Y-%m-%dT%H:%M:%SZ}",
        "by": entry.by,
        "subject": AuditEntry.Subject.Name(entry.subject).removeprefix("SUBJECT_").lower(),
        "text": entry.text,
    }
