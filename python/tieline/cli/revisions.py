"""`revise`: what an operator tells its own gateway while the service runs."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

from typer import Argument, Option

from tieline.cli import options, tables
from tieline.cli.exits import tell
from tieline.client import Access, BadRequestError, Coordinator
from tieline.operations.daily.revisions import Reviser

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
    reviser = Reviser(access, area, scenario=scenario, patch=patch, replace=replace)

    from tieline.study.forecast.patch import is_forecast
    from tieline.study.model_file import read_area_source

    file = read_area_source(path, is_patch=patch or bool(scenario)) if path else None
    notation = tables.notation(*of_table, has_table=bool(file and is_forecast(file)))
    if not file:
        loaded = reviser.go_back(back_to or 0)
    elif is_forecast(file):
        loaded = reviser.load_table(file, notation)
    else:
        loaded = reviser.load_file(file)
    tell(str(loaded), loaded.facts(), as_json=as_json)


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
