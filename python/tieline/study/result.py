"""A result folder: the public schedule, and each area's private plan for the same version."""

import json
import re
from collections.abc import Mapping, Sequence
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path

from pydantic import Field

from tieline.common import changed
from tieline.common.arrays import Floats
from tieline.common.files import locked_folder, replacing
from tieline.study.documents import Source, parse
from tieline.study.errors import InputError
from tieline.study.fields import Count, Model, Number, Time
from tieline.study.times import time_text

_WRITTEN_PLAN = re.compile(rb'\{"version": ?(?:null|\d+)(?:\}|, ?"area": ?"([^"\\]*)")')
# Within a result, the folder for what a standing vote has planned for the next horizon.
NEXT_ROLL = "next-roll"


@dataclass(frozen=True)
class Result:
    """One version, or with `version` None a what-if."""

    version: int | None
    flows_mw: Mapping[str, Sequence[float] | Floats]  # by tie
    plan_json: Mapping[str, bytes]  # by area, as its gateway serves it
    start: datetime | None = None  # of period 0, in a study with times
    held: Sequence[str] = ()  # the areas that kept their plans of the version before
    # By tie and then by "from" or "to", for a MWh, with None where one is unknown.
    end_prices: Mapping[str, Mapping[str, Sequence[float | None]]] | None = None
    prices_agreed: Mapping[str, Sequence[bool]] | None = None  # by tie
    shadow_prices: Mapping[str, Sequence[float | None]] | None = None  # by limit, for a MWh
    absent: Sequence[str] = ()  # the areas whose standing votes counted. It may lack their plans.
    unscheduled: Sequence[int] = ()  # the periods that passed with no version in force


class _Versioned(Model):
    version: Count | None


class _Schedule(_Versioned):
    flows: dict[str, list[Number]]
    start: Time | None = None
    held: list[str] = Field(default_factory=list)
    absent: list[str] = Field(default_factory=list)
    unscheduled: list[Count] = Field(default_factory=list)
    end_prices: dict[str, dict[str, list[float | None]]] | None = None
    prices_agreed: dict[str, list[bool]] | None = None
    shadow_prices: dict[str, list[float | None]] | None = None


def write_result(folder: Path, result: Result) -> None:
    """Write schedule.json and dispatch/, replacing any result that the folder held."""
    plans = [Source(f"dispatch/{area}.json", plan) for area, plan in result.plan_json.items()]
    documents = {plan.name: _with_version(plan, result.version) for plan in plans}
    flows = {tie: [float(mw) for mw in flow] for tie, flow in result.flows_mw.items()}
    start = {"start": time_text(result.start)} if result.start else {}
    lists = {"held": result.held, "absent": result.absent, "unscheduled": result.unscheduled}
    listed = {key: list(items) for key, items in lists.items() if items}
    schedule: dict[str, object] = {"version": result.version, **start, **listed, "flows": flows}
    prices = {
        "end_prices": result.end_prices,
        "prices_agreed": result.prices_agreed,
        "shadow_prices": result.shadow_prices,
    }
    schedule |= {key: value for key, value in prices.items() if value is not None}
    folder.mkdir(parents=True, exist_ok=True)
    if documents:
        (folder / "dispatch").mkdir(exist_ok=True)
    with locked_folder(folder), ExitStack() as replacements:
        # All is written before anything is replaced, and is then moved in the opposite order.
        whole = {"schedule.json": json.dumps(schedule, allow_nan=False).encode()} | documents
        for file, document in whole.items():
            replacement = replacing(folder / file, private=file in documents)
            replacements.enter_context(replacement).write_bytes(document + b"\n")
        # The schedule goes first and comes back last, so a folder that has one is whole.
        for old in [*_result_in(folder), *_next_roll_in(folder)]:
            with suppress(FileNotFoundError):
                old.unlink()
                changed.note()


def _result_in(folder: Path) -> list[Path]:
    return [folder / "schedule.json", *filter(_is_plan, folder.glob("dispatch/*.json"))]


def _next_roll_in(folder: Path) -> list[Path]:
    """A result with a version or prices is somebody's own, although it has that folder's name."""
    with suppress(OSError, ValueError, LookupError, TypeError):
        schedule = json.loads((folder / NEXT_ROLL / "schedule.json").read_bytes())
        if schedule["version"] is None and "end_prices" not in schedule:
            return _result_in(folder / NEXT_ROLL)
    return []


def _is_plan(path: Path) -> bool:
    """Anything else in dispatch/ is somebody's own, and stays, as does a plan's renamed copy."""
    try:
        content = path.read_bytes()
        # Decoding every plan would take longer than writing the result.
        if written := _WRITTEN_PLAN.match(content):
            return written[1] is None or written[1].decode() == path.stem
        document = json.loads(content)
        return bool(document.get("area") == path.stem and "version" in document)
    except (OSError, ValueError, AttributeError):
        return False


def _with_version(plan: Source, version: int | None) -> bytes:
    if plan.content.startswith(b'{"area":') and b'"version"' not in plan.content:
        # It is as a worker wrote it. To decode a continent's plans would take several seconds.
        return f'{{"version":{json.dumps(version)},'.encode() + plan.content[1:].rstrip()
    return json.dumps({"version": version} | plan.decode() | {"version": version}).encode()


def read_result(folder: Path) -> Result:
    """Read a result whose files are all of one version, or raise InputError."""
    with ExitStack() as lock:
        with suppress(OSError):  # Reading it says what is wrong with the folder.
            lock.enter_context(locked_folder(folder))
        source = Source.read(folder / "schedule.json")
        plans = {path.stem: Source.read(path) for path in sorted(folder.glob("dispatch/*.json"))}
    schedule = parse(_Schedule.from_document, source)
    for plan in plans.values():
        if parse(_Versioned.model_validate, plan).version != schedule.version:
            raise InputError(plan.name, "version", "differs from the version of schedule.json")
    plan_json = {area: plan.content for area, plan in plans.items()}
    held, absent = tuple(schedule.held), tuple(schedule.absent)
    prices = schedule.end_prices, schedule.prices_agreed, schedule.shadow_prices
    rest = held, *prices, absent, tuple(schedule.unscheduled)
    return Result(schedule.version, schedule.flows, plan_json, schedule.start, *rest)
