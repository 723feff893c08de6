"""The outages in an area's file, and what becomes of them when the file is revised.

A file states its own under `outages`. Those that `tieline outage` adds are under
`recorded_outages`, so that no later file can erase them by stating others.
"""

import logging
from collections.abc import Iterator
from datetime import UTC, datetime
from typing import Any

from tieline.client.errors import BadRequestError
from tieline.common.forgotten_outages import FORGOTTEN
from tieline.common.pypsa_outages import CANNOT_HONOUR, LISTS_WITH_OUTAGES, without_outages

log = logging.getLogger(__name__)

STATED, RECORDED = "outages", "recorded_outages"
LEFT_OUT = f"%s: {RECORDED}: is left out, since only `tieline outage` changes them"
# Whether an outage was booked ahead.
BOOKED = "x-booked"
# Since when the unit is known to have been out. Without that, an outage corrects no kept period.
ACTUAL_FROM = "x-actual_from"
# The gateway's mark on the time that an outage had lasted when it was ended.
ENDED = "x-ended"
DAILY = "x-daily"

Document = dict[str, Any]
# As a file has it: `from`, and perhaps `until`, `counted_from` and the marks above.
Outage = dict[str, Any]


def takes_outages(file: Document) -> bool:
    return file.get("solver") in (None, "pypsa")


def listed(file: Document, key: str) -> dict[str, list[Outage]]:
    """The outages under one key, by unit. A file may write a single one without its list."""
    by_unit = (takes_outages(file) and file.get(key)) or {}
    return {unit: [*own] if isinstance(own, list) else [own] for unit, own in by_unit.items()}


def equipment(file: Document) -> list[str]:
    """The names of all that can have an outage."""
    if "solver" in file:
        kinds = LISTS_WITH_OUTAGES if takes_outages(file) else ()
        return [name for kind in kinds for name in file.get(kind) or ()]
    tables = (file.get(key) for key in ("thermal_generators", "renewable_generators", "storage"))
    return [name for table in (*tables, lines(file)) for name in table or ()]


def lines(file: Document) -> Document:
    return {} if "solver" in file else (file.get("network") or {}).get("lines") or {}


def store(file: Document, key: str, by_unit: dict[str, list[Outage]]) -> None:
    file[key] = {unit: outages for unit, outages in by_unit.items() if outages}
    if not file[key]:
        del file[key]


def add_recorded(file: Document, more: dict[str, list[Outage]]) -> None:
    own = listed(file, RECORDED)
    store(file, RECORDED, {unit: own.get(unit, []) + more.get(unit, []) for unit in own | more})


def remove_recorded(file: Document, gone: dict[str, list[Outage]]) -> None:
    own = listed(file, RECORDED)
    store(file, RECORDED, {u: [o for o in own[u] if o not in gone.get(u, [])] for u in own})


def in_force(file: Document) -> dict[str, list[Outage]]:
    stated, recorded = listed(file, STATED), listed(file, RECORDED)
    by_unit = {
        unit: stated.get(unit, []) + [o for o in recorded.get(unit, []) if _stands(o)]
        for unit in sorted({*stated, *recorded} - {FORGOTTEN})
    }
    return {unit: own for unit, own in by_unit.items() if own}


def ended(file: Document) -> dict[str, list[Outage]]:
    by_unit = {u: [o for o in own if o.get(ENDED)] for u, own in listed(file, RECORDED).items()}
    return {unit: own for unit, own in by_unit.items() if own}


def _stands(recorded: Outage) -> bool:
    return not (recorded.get(ENDED) or _withdraws(recorded))


def _withdraws(outage: Outage) -> bool:
    return bool(outage["from"] == outage.get("until"))


def withdrawal(since: int | str) -> Outage:
    """It tells the gateway that an outage which began then has never been."""
    return {"from": since, "until": since}


def without_withdrawals(file: Document) -> Document:
    if not (recorded := listed(file, RECORDED)):
        return file
    return file | {RECORDED: {u: [o for o in recorded[u] if not _withdraws(o)] for u in recorded}}


def unmarked(outage: Outage) -> Outage:
    return {key: value for key, value in outage.items() if key not in (BOOKED, ACTUAL_FROM)}


def without_marks(by_name: dict[str, list[Outage]]) -> dict[str, list[Outage]]:
    return {name: [*map(unmarked, own)] for name, own in by_name.items()}


def warn_of_replacing(old: Document, new: Document) -> None:
    """For a whole file. The gateway keeps the recorded outages, and the stated ones unless it
    states its own. It rejects a file that has no place for one that is not over."""
    if takes_outages(new):
        warn_of_dropped(old, with_kept(old, new))


def with_kept(old: Document, new: Document) -> Document:
    """A whole file, with the old one's outages that stay, at their old hours."""
    kept: dict[str, list[Outage]] = {}
    for key in (RECORDED,) if STATED in new else (RECORDED, STATED):
        for unit, own in listed(old, key).items():
            for outage in own:
                is_daily = key == STATED and not old.get("start") and outage.get("until")
                is_daily = is_daily and not outage.get("counted_from")
                marked = outage | {DAILY: True} if is_daily else _dated(outage, old.get("start"))
                kept.setdefault(unit, []).append(marked)
    return new | {RECORDED: kept}


def with_dates(patched: Document, old: Document, patch: Document) -> Document:
    """Returns a file that has lost its start to a patch, with the old outages at their old hours.

    Only a single outage can be merged with one of the patch. Any other that the patch gives is new.
    """
    dated, start = dict(patched), old.get("start")
    for key in (STATED, RECORDED):
        if start and (by_unit := listed(patched, key)):
            before, given = old.get(key) or {}, patch.get(key) or {}
            for unit, own in by_unit.items():
                merged = isinstance(before.get(unit), dict) and isinstance(given.get(unit), dict)
                if merged or unit not in given:
                    by_unit[unit] = [_dated(outage, start) for outage in own]
            dated[key] = by_unit
    return dated


def warn_of_copied(name: str, file: Document) -> None:
    """Recorded outages in a file are a copy of the gateway's, and may have been ended since."""
    if takes_outages(file) and file.get(RECORDED):
        log.warning(LEFT_OUT, name)


def warn_of_dropped(old: Document, new: Document) -> None:
    """A file or a patch may end an outage by stating others, so warn of each that it ends.

    It is refused if it keeps one that it cannot honour.
    """
    remaining = in_force(new)
    for name in sorted(without_outages(new) & remaining.keys()):
        if not all(map(is_over, remaining[name])):
            raise BadRequestError(f"{RECORDED}.{name}: {CANNOT_HONOUR}")
    for unit, outage in _dropped(old, new):
        log.warning("this revision ends the outage of %s %s", unit, describe(outage))


def warn_of_ended_since(name: str, earlier: Document, latest: Document) -> None:
    """To go back to a revision brings back none of its outages."""
    for unit, outage in _dropped(earlier, latest):
        log.warning("%s had %s out %s. That outage stays ended", name, unit, describe(outage))


def _dropped(old: Document, new: Document) -> Iterator[tuple[str, Outage]]:
    remaining = in_force(new)
    for unit, outages in in_force(old).items():
        ends = [(outage["from"], outage.get("until")) for outage in remaining.get(unit, [])]
        for outage in outages:
            if (outage["from"], outage.get("until")) not in ends and not is_over(outage):
                yield unit, outage


def is_over(outage: Outage, by: datetime | None = None) -> bool:
    """Whether it ends by a time, or else by now. One that is given by period never does."""
    until = outage.get("until")
    return isinstance(until, str) and datetime.fromisoformat(until) <= (by or datetime.now(UTC))


def describe(outage: Outage) -> str:
    def when(moment: int | str) -> str:
        return moment if isinstance(moment, str) else f"period {moment}"

    until = "further notice" if outage.get("until") is None else when(outage["until"])
    counted = f", counted from {outage['counted_from']}" if outage.get("counted_from") else ""
    counted += ", every day" if outage.get(DAILY) else ""
    return f"from {when(outage['from'])} until {until}{counted}"


def describe_changes(old: Document, new: Document) -> str:
    before, after = (
        [f"{unit} {describe(outage)}" for unit, own in in_force(file).items() for outage in own]
        for file in (old, new)
    )
    removed = [f"removed the outage of {text}" for text in before if text not in after]
    added = [f"added the outage of {text}" for text in after if text not in before]
    return "; ".join(removed + added)


def _dated(outage: Outage, start: str | None) -> Outage:
    """An outage by period must go on meaning the same hours in a file with another start."""
    by_period = not isinstance(outage["from"], str)
    if start and by_period and not (outage.get("counted_from") or outage.get(DAILY)):
        return outage | {"counted_from": start}
    return outage
