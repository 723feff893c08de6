"""The options that say what a CSV file leaves in doubt."""

from __future__ import annotations

from typing import TYPE_CHECKING, Annotated, Literal

from typer import Option

from tieline.cli import options
from tieline.client import BadRequestError

if TYPE_CHECKING:
    from tieline.study.forecast.sheet import Notation

Zone = Annotated[
    str,
    Option(
        metavar="NAME", help="The time zone of a CSV file's local times, such as Europe/Berlin."
    ),
]
Dates = Annotated[
    Literal["dmy", "mdy"] | None,
    Option(help="Whether its dates begin with the day or the month, if that is in doubt."),
]
Decimal = Annotated[
    Literal["point", "comma"] | None, Option(help="Its decimal mark, if that is in doubt.")
]
RowMinutes = Annotated[
    int | None,
    Option(
        metavar="N",
        min=1,
        max=527_040,
        help="How long each of its rows lasts. The default is one period.",
    ),
]
CountFrom = Annotated[
    int | None,
    Option(
        metavar="N",
        min=0,
        max=1,
        help="Whether its numbered hours or periods count from 0 or 1, if that is in doubt.",
    ),
]
IgnoreTitles = Annotated[
    bool, Option("--ignore-titles", help="No line above or below its table changes what it means.")
]


def notation(
    zone: str,
    dates: Dates,
    decimal: Decimal,
    row_minutes: int | None,
    count_from: int | None,
    ignore_titles: bool,
    *,
    has_table: bool,
) -> Notation:
    from tieline.study.forecast.sheet import Notation  # slow to import

    found = Notation(
        options.zone(zone) if zone else None, dates, decimal, row_minutes, count_from, ignore_titles
    )
    if found != Notation() and not has_table:
        raise BadRequestError(
            "--zone, --dates, --decimal, --row-minutes, --count-from and --ignore-titles: "
            "are for a CSV file"
        )
    return found
