"""`explain`."""

import json
import os
from dataclasses import asdict
from datetime import datetime
from typing import Annotated

from typer import Option

from tieline.cli import options, views
from tieline.client import Access, BadRequestError


def explain(
    folder: options.Dir,
    which: views.Which = None,
    period: Annotated[
        str | None,
        Option(
            metavar="K|TIME",
            help="A period's number, or a time with its zone. The default is the present period, "
            "or else the first that the run planned.",
        ),
    ] = None,
    since: Annotated[
        int | None,
        Option(
            metavar="N",
            min=1,
            max=2**63,
            help="The version to compare with. The default is the one before.",
        ),
    ] = None,
    area: options.Area = None,
    in_full: Annotated[
        bool, Option("--all", help="List every bus and change, and not only the main ones.")
    ] = False,
    as_json: options.Json = False,
) -> None:
    """Show your area's prices, marginal units and binding limits in a period, and what changed."""
    when = _moment(period) if period is not None else None
    version, run = views.version_or_run(which)
    access = Access.open(folder)
    area = access.own_area(area)
    from tieline.api.explanations import Explanations

    explanations = Explanations(access, area, version, run, since)
    os.nice(views.BACKGROUND_NICENESS)  # so as not to delay any workers on this machine
    found = explanations[explanations.present_period if when is None else when]
    if as_json:
        heading = {"area": area, "version": explanations.version, "since": explanations.since}
        start = found.start and f"{found.start:%Y-%m-%dT%H:%M:%SZ}"
        print(json.dumps(heading | asdict(found) | {"start": start}))
    else:
        from tieline.cli import explanation

        name = f"version {explanations.version}" if explanations.version else f"what-if {run}"
        explanation.show(found, f"{area}, {name}", explanations.since, in_full=in_full)


def _moment(text: str) -> int | datetime:
    if text.isdecimal():
        return int(text)
    try:
        return options.time("--period", text)
    except BadRequestError as error:
        raise BadRequestError(f"{error}, nor a period's number") from None
