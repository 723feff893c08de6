"""`diff`, `export` and `report`: a version or a what-if, looked at more closely."""

from __future__ import annotations

import json
import logging
import math
import os
from dataclasses import asdict, replace
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

from typer import Argument, Option

from tieline.api import Client, Schedule
from tieline.api.difference import UNCHANGED_MW, compare
from tieline.cli import options, tables
from tieline.cli.exits import tell
from tieline.cli.reader import Reader
from tieline.client import BadRequestError
from tieline.client.shortages import NEGLIGIBLE_MW

if TYPE_CHECKING:
    from tieline.api.report import Report
from tieline.common.files import replacing_output

log = logging.getLogger(__name__)

Which = Annotated[
    str | None,
    Argument(
        metavar="[VERSION|RUN]",
        help="A version number or a what-if's identifier. The default is the latest version.",
    ),
]
BACKGROUND_NICENESS = 19


def diff(
    folder: options.Dir,
    first: Annotated[
        str | None,
        Argument(
            metavar="[FROM]",
            help="A version number or a what-if's identifier. The default is the version before "
            "the latest.",
        ),
    ] = None,
    second: Annotated[
        str | None,
        Argument(
            metavar="[TO]", help="The one to compare it with. The default is the latest version."
        ),
    ] = None,
    as_json: options.Json = False,
) -> None:
    """Compare the flows of two versions, or of a version and a what-if.

    For each tie whose flow changed by more than 0.5 MW, it shows the largest change and the net
    change in energy. With --json it gives every period. It matches ties by name and periods by
    time, and numbers the periods as in TO.
    """
    client = Reader(folder)
    after = _fetch(client, second)
    before = _fetch(client, first) if first else client.version_before(after)
    if second is None and before.version is None:
        before, after = after, before  # a lone what-if is a change to the schedule in force
    found = compare(before, after)
    if as_json:
        span = {"first_period": found.periods.start, "periods": len(found.periods)}
        changes = [asdict(change) for change in found.changes]
        print(json.dumps({"from": _name(before), "to": _name(after), **span, "changes": changes}))
        return
    from tieline.cli import screen

    screen.show_changes(found.changes)
    print(
        f"From {before.name} to {after.name}, {len(found.changes)} of "
        f"{len({*before.ties, *after.ties})} ties moved by more than {UNCHANGED_MW} MW "
        f"in periods {found.periods[0]} to {found.periods[-1]}."
    )


def export(
    folder: options.Dir,
    which: Which = None,
    form: Annotated[
        Literal["csv", "iec", "limits"],
        Option(
            "--format",
            help="CSV, an IEC 62325-451-2 Schedule_MarketDocument, or the shared limits' "
            "shadow prices as CSV.",
        ),
    ] = "csv",
    area: Annotated[
        str | None, Option(metavar="NAME", help="Only this area's ties. An IEC document needs it.")
    ] = None,
    start: Annotated[
        str | None,
        Option(metavar="TIME", help="When period 0 begins, if the study has no start time."),
    ] = None,
    day: Annotated[
        str, Option(metavar="DATE", help="Only this delivery day, such as 2030-01-31.")
    ] = "",
    zone: Annotated[
        str, Option(metavar="NAME", help="That day's time zone, such as Europe/Berlin or UTC.")
    ] = "",
    codes: Annotated[
        Path | None,
        Option(
            metavar="FILE", help="A JSON file with the EIC codes of the parties, areas and ties."
        ),
    ] = None,
    out: Annotated[
        Path | None,
        Option(metavar="FILE", help="The file to write. The default is standard output."),
    ] = None,
    as_json: options.Json = False,
) -> None:
    """Write a schedule as CSV, or as the market document that European operators exchange."""
    if bool(day) != bool(zone):
        raise BadRequestError("--day and --zone: each needs the other")
    client = Client(folder) if form == "limits" else Reader(folder)  # No gateway has the limits.
    schedule = _fetch(client, which)
    if start:
        schedule = schedule.starting(options.time("--start", start))
    if day:
        if area and form != "limits":
            has_left = area not in schedule.areas  # It may still have had a part in that day.
            schedule = replace(schedule, only_area=area) if has_left else schedule.of_area(area)
        schedule = client.day(options.day(day), options.zone(zone), schedule)
    if area is None and client.access.is_one_area():
        area = client.access.own_area()
    if form == "csv":
        text = (schedule.of_area(area) if area else schedule).to_csv()
    elif form == "limits":
        text = schedule.limits_to_csv()
    else:
        text = schedule.to_market_document(area or "", codes)
        if not codes:
            log.warning("without --codes, names stand in for EICs: no real receiver will take it")
    facts = {**_name(schedule), "format": form, "area": area}
    if day:
        facts |= {"day": str(schedule.day), "revision": schedule.revision or None}
    if out:
        with replacing_output(out) as unfinished:
            unfinished.write_text(text, encoding="utf-8")
        tell(f"{out} has {schedule.name}.", {**facts, "file": str(out)}, as_json=as_json)
    else:
        tell(text.removesuffix("\n"), {**facts, "text": text}, as_json=as_json)


def report(
    folder: options.Dir,
    which: Which = None,
    area: options.Area = None,
    plan: Annotated[
        Path | None, Option(metavar="FILE", help="Also write the area's plan here, as CSV.")
    ] = None,
    congestion: Annotated[
        Path | None,
        Option(metavar="FILE", help="Also write each tie's congestion income by period, as CSV."),
    ] = None,
    alone: Annotated[
        bool,
        Option(help="Also solve the area without its ties, to calculate its gain from trading."),
    ] = True,
    start: Annotated[
        str | None,
        Option("--from", metavar="TIME", help="Report on all versions from this time until --to."),
    ] = None,
    end: Annotated[
        str | None, Option("--to", metavar="TIME", help="When the last of those periods ends.")
    ] = None,
    baseline: Annotated[
        Path | None,
        Option(metavar="CSV", help="Compare them with these flows, and not with closed ties."),
    ] = None,
    shortage_value: Annotated[
        float | None,
        Option(metavar="PRICE", help="What a MWh costs by which that baseline falls short."),
    ] = None,
    plot: Annotated[
        Path | None, Option(metavar="FILE", help="Also draw their gain here, as PNG, SVG or PDF.")
    ] = None,
    zone: tables.Zone = "",
    dates: tables.Dates = None,
    decimal: tables.Decimal = None,
    row_minutes: tables.RowMinutes = None,
    count_from: tables.CountFrom = None,
    ignore_titles: tables.IgnoreTitles = False,
    as_json: options.Json = False,
) -> None:
    """Show your area's cost and what it gained by trading, in one version or over days."""
    client = Reader(folder)
    area = client.access.own_area(area)
    of_table = dates, decimal, row_minutes, count_from, ignore_titles
    notation = tables.notation(zone * bool(baseline), *of_table, has_table=bool(baseline))
    if start is not None and end is not None:
        if which or plan or congestion or not alone:
            raise BadRequestError(
                "VERSION, --plan, --congestion and --no-alone: are for one version, without --from"
            )
        from tieline.api.benefit import Question
        from tieline.cli import benefit
        from tieline.study.documents import Source

        times = options.time("--from", start), options.time("--to", end)
        notation = notation._replace(zone=options.zone(zone) if zone else None)
        os.nice(BACKGROUND_NICENESS)
        table = Source.read(baseline) if baseline else None
        question = Question(area, *times, table, notation, shortage_value)
        benefit.report(partial(client.answer, question), plot, as_json=as_json)
        return
    if any(
        given is not None for given in (start, end, baseline, shortage_value, plot, zone or None)
    ):
        raise BadRequestError("--from and --to: are both needed for a report over days")
    found = client.report(_fetch(client, which), area)
    for file, to_csv in (plan, found.to_csv), (congestion, found.congestion_to_csv):
        if file:
            with replacing_output(file, private=True) as unfinished:
                unfinished.write_text(to_csv(), encoding="utf-8")
    if alone:
        os.nice(BACKGROUND_NICENESS)  # so as not to delay any workers on this machine
    if as_json:
        print(json.dumps(_facts(found, with_alone=alone)))
    else:
        from tieline.cli import statement

        statement.show(found, with_alone=alone)


def version_or_run(which: str | None) -> tuple[int, str]:
    """A run's id is never a bare number."""
    if which is None or not which.isdecimal():
        return 0, which or ""
    if not 0 < int(which) < 2**63:
        raise BadRequestError(f"there is no version {which}")
    return int(which), ""


def _fetch(client: Client, which: str | None) -> Schedule:
    version, run = version_or_run(which)
    return client.schedule(version, run=run)


def _name(schedule: Schedule) -> dict[str, object]:
    return {"version": schedule.version, "run": schedule.run}


def _facts(found: Report, *, with_alone: bool) -> dict[str, object]:
    shed_mwh = found.shortage_mwh("shed_mw") if found.plan.tells_shedding else None
    sheds_at_own_price = bool(found.plan.series) and (shed_mwh is None or shed_mwh > NEGLIGIBLE_MW)
    facts = {
        **_name(found.schedule),
        "area": found.area,
        "from_period": found.from_period,
        "cost": _known(found.cost),
        "shed_mwh": shed_mwh,
        # An own solver's series do not say which of them is a lack of reserve.
        "reserve_short_mwh": None if found.plan.series else found.shortage_mwh("reserve_short_mw"),
        "overload_mwh": found.shortage_mwh("overload_mw"),
        "shortage_cost": None if sheds_at_own_price else found.shortage_cost,
        "income": _known(found.income),
        "net_cost": _known(found.net_cost),
        "trades": [
            {
                key: _known(value) if isinstance(value, float) else value
                for key, value in vars(trade).items()
            }
            for trade in found.trades
        ],
    }
    if missed_mwh := found.missed_final_mwh:
        facts["missed_final_mwh"] = missed_mwh
    if shadow := found.schedule.shadow_prices_per_mwh:
        facts["shadow_prices"] = {limit: [*map(_known, prices)] for limit, prices in shadow.items()}
    elif found.schedule.limits_lost:
        facts["limits_lost"] = True
    if with_alone:
        gains = {"gain": _known(found.gain), "least_gain": _known(found.least_gain)}
        facts |= {"alone": asdict(found.alone), **gains}
    return facts


def _known(money: float | None) -> float | None:
    return None if money is None or math.isnan(money) else money
