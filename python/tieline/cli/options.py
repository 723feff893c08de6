"""The options that several commands share, and the reading of their values."""

import math
import os
import re
import shlex
from contextlib import suppress
from datetime import date, datetime, timedelta
from pathlib import Path
from typing import TYPE_CHECKING, Annotated
from zoneinfo import ZoneInfo

from typer import Argument, Option

from tieline.client import BadRequestError, improving

if TYPE_CHECKING:
    from tieline.external.program import ExternalProgram

Dir = Annotated[
    Path,
    Option(
        "--dir",
        metavar="DIR",
        envvar="TIELINE_DIR",
        help="Your credentials folder, or the folder of a local cluster.",
    ),
]
StudyFolder = Annotated[
    Path, Argument(metavar="STUDY", help="The folder with grid.json and areas/.")
]
Scenario = Annotated[str, Option(metavar="NAME", help="Apply the changes of this scenario.")]
Out = Annotated[Path | None, Option(metavar="RESULT", help="Write the result folder here.")]
Json = Annotated[bool, Option("--json", help="Print one JSON object.")]
# `SubmitRunRequest.allow_hold` in coordinator.proto says what this gains, why it is off and when to
# turn it on. See journal/holding-an-area.md.
AllowHold = Annotated[
    bool,
    Option(
        "--allow-hold",
        help="If an area's solver is down, or it is out of reach and has a standing vote, keep its "
        "flows and schedule the other areas around it.",
    ),
]
GoodEnoughGap = Annotated[
    str | None,
    Option(
        metavar="GAP",
        help="Stop looking for a cheaper schedule once it is proven to be this close to the "
        "optimum. Give an amount of money, or a share of the value traded such as "
        "0.5%, which is the default.",
    ),
]
ImproveFor = Annotated[
    str | None,
    Option(
        metavar="TIME",
        help="Stop looking for a cheaper schedule this long after submission. 0s publishes "
        "the first valid one. By default it ends when that gains nothing. Relief for a slow area "
        "may take a few calls more, and a run with no schedule yet goes on until its deadline.",
    ),
]

# `program` in area/worker/config.py says what this gains, why it is off and when to turn it on.
Engines = Annotated[
    list[str] | None,
    Option("--engine", metavar="AREA=COMMAND", help="Plan this area with an external program."),
]
EngineTimeLimit = Annotated[
    str,
    Option(
        metavar="TIME",
        help="The time allowed for one call of an external program. The program is stopped "
        "after twice this time.",
    ),
]

Area = Annotated[
    str | None,
    Option(
        metavar="NAME", help="The area. By default it is the one whose credentials are in --dir."
    ),
]

_UNITS_S = {"ms": 0.001, "s": 1, "m": 60, "h": 3600}
_AMOUNT = re.compile(r"(\d+\.?\d*|\.\d+)(ms|s|m|h)")
_LONGEST_S = timedelta(days=366).total_seconds()


def seconds(option: str, text: str) -> float:
    """Reads a length of time such as 900s, 15m, 1h30m or 0.5. A bare number is seconds."""
    try:
        value = float(text)
    except ValueError:
        parts = _AMOUNT.findall(text)
        is_whole = parts and "".join(map("".join, parts)) == text
        value = sum(float(n) * _UNITS_S[unit] for n, unit in parts) if is_whole else math.nan
    if not 0 <= value <= _LONGEST_S:
        raise BadRequestError(f"{option}: {text!r} is not a length of time, such as 900s or 15m")
    return value


def time_to_improve(text: str | None) -> timedelta | None:
    if text is None:
        return None
    return improving.checked_time(timedelta(seconds=seconds("--improve-for", text)))


def time(option: str, text: str) -> datetime:
    """Reads a time, which must name its zone."""
    with suppress(ValueError):
        if (found := datetime.fromisoformat(text)).tzinfo and 2000 <= found.year < 2200:
            return found
    raise BadRequestError(f"{option}: {text!r} is not a time with its zone, like 2030-01-31T00:00Z")


def day(text: str) -> date:
    try:
        return date.fromisoformat(text)
    except ValueError:
        raise BadRequestError(f"--day: {text!r} is not a date, like 2030-01-31") from None


def zone(name: str) -> ZoneInfo:
    try:
        return ZoneInfo(name)
    except (KeyError, ValueError, OSError):
        raise BadRequestError(f"--zone: {name!r} is not a time zone, like Europe/Berlin") from None


def solve_floors(texts: list[str]) -> dict[str, float]:
    """Reads [AREA=]SECONDS. The empty name stands for the areas that are not named."""
    pairs = (text.rpartition("=") for text in texts)
    return {area: seconds("--solve-floor", floor) for area, _, floor in pairs}


def programs(texts: list[str] | None, time_limit: str = "60s") -> dict[str, "ExternalProgram"]:
    """Reads AREA=COMMAND. A command is split as a shell would, and runs in the present folder."""
    from tieline.external.program import ExternalProgram  # slow to import

    if not (limit_s := seconds("--engine-time-limit", time_limit)):
        raise BadRequestError("--engine-time-limit: must be above 0")
    found = {}
    for text in texts or []:
        area, _, command = text.partition("=")
        if area in found:
            raise BadRequestError(f"--engine: {area!r} is given twice")
        try:
            found[area] = ExternalProgram(
                command=shlex.split(command), folder=str(Path.cwd()), time_limit_s=limit_s
            )
        except ValueError:
            raise BadRequestError(f"--engine: {text!r} is not AREA=COMMAND") from None
        if fault := found[area].fault():
            raise BadRequestError(f"--engine: {fault}")
    return found


def generator_range(text: str) -> tuple[int, int]:
    """Reads LOW:HIGH, or one number for both."""
    low, colon, high = text.partition(":")
    try:
        return int(low), int(high if colon else low)
    except ValueError:
        raise BadRequestError(f"--generators: {text!r} is not LOW:HIGH, such as 300:800") from None


def check_out(out: Path | None) -> None:
    """Finds out before a run, and not after it, that its result could not be written."""
    if out is not None:
        nearest = next(path for path in (out, *out.absolute().parents) if path.exists())
        if not (nearest.is_dir() and os.access(nearest, os.W_OK)):
            raise BadRequestError(f"--out: {nearest} is not a folder that can be written")
