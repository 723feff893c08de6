"""`revise`: what an operator tells its own gateway while the service runs."""

from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

from typer import Argument, Option

from tieline.cli import options, tables
from tieline.cli.exits import tell
from tieline.client import Access, BadRequestError, Coordinator, Gateway

if TYPE_CHECKING:
    from tieline.study.forecast.sheet import Notation


def revise(
    folder: options.Dir,
    path: Annotated[
        Path | None,
        Argument(
            metavar="[FILE]",
            help="The area's file, a patch on it, or in CSV a forecast, a table of units or "
            "the ties' limits.",
        ),
    ] = None,
    area: options.Area = None,
    back_to: Annotated[
        int | None,
        Option(
            metavar="REVISION",
            help="Instead of a FILE, load this earlier revision. Outages and measurements stay.",
        ),
    ] = None,
    grid: Annotated[
        bool,
        Option(
            "--grid", help="FILE has the ties' limits. A dispatcher's credentials alone imply this."
        ),
    ] = False,
    patch: Annotated[
        bool, Option("--patch", help="FILE is a JSON Merge Patch, such as a new wind forecast.")
    ] = False,
    scenario: Annotated[
        str, Option(metavar="NAME", help="FILE is a patch for this scenario's runs only.")
    ] = "",
    replace: Annotated[
        bool, Option("--replace", help="Load it even if it changes a day's demand tenfold.")
    ] = False,
    zone: tables.Zone = "",
    dates: tables.Dates = None,
    decimal: tables.Decimal = None,
    row_minutes: tables.RowMinutes = None,
    count_from: tables.CountFrom = None,
    ignore_titles: tables.IgnoreTitles = False,
    as_json: options.Json = False,
) -> None:
    """Load a new forecast, a scenario or the ties' limits, for the runs that start next."""
    access = Access.open(folder)
    if (path is None) == (back_to is None):
        raise BadRequestError("give either a FILE or --back-to REVISION")
    if path:
        path.stat()  # A mistyped name need not wait for the gateway.
    elif patch or scenario:
        raise BadRequestError("--back-to: is for the area's whole file, not a patch or a scenario")
    of_table = zone, dates, decimal, row_minutes, count_from, ignore_titles
    if grid or (path and path.suffix.lower() == ".csv" and not (area or access.gateways)):
        if not path or area or patch or scenario:
            raise BadRequestError("--grid: takes a CSV file, and no --area, --patch or --scenario")
        _revise_grid(access, path, tables.notation(*of_table, has_table=True), as_json=as_json)
        return
    area, before = access.own_area(area), None
    if scenario or not patch:  # All that is slow comes after this, so that a rival is noticed.
        with Gateway(access.endpoint(area)) as gateway:
            before = gateway.area()

    from tieline.client import outages, revising
    from tieline.client.recorded_events import recorded_events
    from tieline.client.reviewing import ReviewingGateway
    from tieline.study.documents import Source
    from tieline.study.forecast.patch import is_forecast
    from tieline.study.model_file import read_area_source

    file = Source(f"revision {back_to}", b"")
    if path:
        file = read_area_source(path, is_patch=patch or bool(scenario))
    notation = tables.notation(*of_table, has_table=is_forecast(file))
    replace |= back_to is not None  # The tenfold change may be what is being undone.
    with ReviewingGateway(access.endpoint(area), file.name, replace=replace) as gateway:
        if back_to is not None:
            revision = revising.go_back(gateway, back_to, access.coordinator, before)
        elif is_forecast(file):
            origin = partial(outages.horizon_start, gateway, access.coordinator)
            revision = revising.load_forecast(
                gateway, file, notation, origin, scenario, access.coordinator, before
            )
        elif scenario:
            revision = revising.load_patch(gateway, scenario, file, access.coordinator, before)
        elif patch:
            revision = revising.patch_file(gateway, file, access.coordinator)
        else:
            revision = revising.replace_file(gateway, file, access.coordinator, before)
        events = [] if scenario else recorded_events(gateway, revision)
    report: dict[str, object] = {"area": area, "revision": revision, "scenario": scenario or None}
    loaded = f"scenario {scenario} on revision" if scenario else "revision"
    changes = gateway.comparison
    text = "\n".join(
        [f"{area} now has {loaded} {revision}.", *events, *(changes.lines() if changes else ())]
    )
    tell(text, report | {"changes": changes and changes.facts(), "events": events}, as_json=as_json)


def _revise_grid(access: Access, path: Path, notation: "Notation", *, as_json: bool) -> None:
    from tieline.client.tie_limits import load_limits
    from tieline.study.documents import Source
    from tieline.study.forecast.patch import is_forecast

    if not is_forecast(table := Source.read(path)):
        raise BadRequestError(f"{path}: is no CSV file. A whole grid.json goes by `tieline load`")
    with Coordinator(access.endpoint()) as coordinator:
        loaded = load_limits(coordinator, table, notation)
    text = f"The grid now has revision {loaded.revision}, with {', '.join(loaded.series)}."
    tell(text, {"grid_revision": loaded.revision, "series": loaded.series}, as_json=as_json)
