"""A patch's series are for the day of its file, and must not move on with that file."""

from typing import Any

from tieline.study.documents import Source, list_lengths, parse, validated
from tieline.study.errors import InputError
from tieline.study.own_file import Start
from tieline.study.times import time_text

# A gateway adds this to a patch that has outlasted a `start` of its file. It holds that `start`, or
# null if the file had none.
FORMER_START = "x-former_start"


def check_same_start(source: Source, patch: Source) -> None:
    """A patch may name the `start` that it is for. Otherwise that is the one it was loaded on."""
    changes = patch.decode()
    stated = validated(Start.model_validate, changes, patch.name).start
    if stated and stated != parse(Start.model_validate, source).start:
        raise InputError(patch.name, "start", f"differs from that of {source.name}")
    if FORMER_START in changes and is_dated_by_its_file(changes):
        former = validated(Start.model_validate, {"start": changes[FORMER_START]}, patch.name).start
        if former != parse(Start.model_validate, source).start:
            was = f"began at {time_text(former)}" if former else "had no start"
            reason = (
                f"is missing, and the patch was loaded when {source.name} {was}: "
                "load one for the file's present start, and state that in it"
            )
            raise InputError(patch.name, "start", reason)


def check_same_day(patch: Source, own: Source, in_force: Source) -> None:
    """For a patch that was written for its `own` file, and would be applied to another."""
    starts = [parse(Start.model_validate, file).start for file in (own, in_force)]
    if starts[0] != starts[1] and is_dated_by_its_file(patch.decode()):
        ours, theirs = (time_text(start) if start else "missing" for start in starts)
        reason = (
            f"is {ours} in the folder's {own.name}, but {theirs} in {in_force.name}, so the patch "
            "is for another day: bring both files up to date, or use `tieline revise --scenario`"
        )
        raise InputError(patch.name, "start", reason)


def check_start_is_stated(source: Source, patch: Source) -> None:
    """For a patch that comes without its file, where that file has had another start."""
    start = parse(Start.model_validate, source).start
    if start and is_dated_by_its_file(patch.decode()):
        reason = (
            "is missing, and the area's file has begun at other times, so the patch could be for "
            f'another day: if its periods count from {time_text(start)}, state that as its "start"'
        )
        raise InputError(patch.name, "start", reason)


def is_dated_by_its_file(patch: dict[str, Any]) -> bool:
    """Whether it says anything of numbered periods, and nothing of when they are."""
    if "start" in patch:
        return False
    return (
        any(list_lengths(patch)) or "packed_model" in patch or _counts_periods(patch.get("outages"))
    )


def _counts_periods(outages: object) -> bool:
    """An outage from period 0 without an end is for any day."""
    for own in outages.values() if isinstance(outages, dict) else ():
        for outage in own if isinstance(own, list) else [own]:
            if isinstance(outage, dict) and not outage.get("counted_from"):
                moments = outage.get("from"), outage.get("until")
                if any(isinstance(moment, int | float) and moment for moment in moments):
                    return True
    return False
