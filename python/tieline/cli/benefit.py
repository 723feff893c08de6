"""`report --from --to`, for a person."""

import json
import math
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from importlib.util import find_spec
from pathlib import Path

from rich.console import Console
from rich.progress import MofNCompleteColumn, Progress, TimeElapsedColumn

from tieline.api import benefit
from tieline.api.benefit import Benefit
from tieline.area.explain.benefit import NO_SHORTAGE_VALUE
from tieline.cli import screen
from tieline.cli.statement import whole
from tieline.client import BadRequestError
from tieline.common.files import replacing_output

_PICTURES = ".png", ".svg", ".pdf"
_COLUMNS = {
    "baseline cost": "baseline_cost",
    "cost": "cost",
    "extra export MWh": "extra_export_mwh",
    "extra income": "extra_income",
    "gain": "gain",
}
_LOGGED_EVERY = 50  # versions


def report(ask: Callable[..., Benefit], plot: Path | None, *, as_json: bool) -> None:
    if plot and plot.suffix.lower() not in _PICTURES:
        raise BadRequestError(f"--plot: {plot} must end in one of {', '.join(_PICTURES)}")
    if plot and not plot.parent.is_dir():
        raise BadRequestError(f"--plot: {plot.parent} is not a folder")
    if plot and not find_spec("matplotlib"):
        raise BadRequestError("--plot: needs matplotlib, of the extra `analysis`")
    with _progress() as progress:
        found = ask(progress=progress)
    if plot:
        with replacing_output(plot, private=True) as unfinished:
            found.plot().savefig(unfinished, format=plot.suffix[1:].lower())
    if as_json:
        print(json.dumps(found.facts()))
    else:
        _show(found)


@contextmanager
def _progress() -> Iterator[benefit.Progress]:
    """On standard error: a bar in a terminal, and elsewhere a line now and then."""
    console = Console(stderr=True)
    columns = *Progress.get_default_columns()[:2], MofNCompleteColumn(), TimeElapsedColumn()
    with Progress(
        *columns, console=console, transient=True, disable=not console.is_terminal
    ) as bar:
        task = bar.add_task("Pricing versions and planning the baseline", total=None)

        def show(done: int, versions: int) -> None:
            bar.update(task, completed=done, total=versions)
            if not console.is_terminal and done % _LOGGED_EVERY == 0:
                console.print(f"Pricing version {done + 1} of {versions}.")

        yield show


def _show(found: Benefit) -> None:
    start, end = (f"{t.astimezone(found.zone):%Y-%m-%d %H:%M}" for t in (found.start, found.end))
    print(f"{found.area}, {start} to {end} {found.zone}, against {found.baseline or 'closed ties'}")
    totals = found.totals
    rows = {**{str(day): sums for day, sums in found.days.items()}, "total": totals}
    screen.show_figures(
        ["day"],
        [*_COLUMNS],
        [(day, *(whole(sums[name]) for name in _COLUMNS.values())) for day, sums in rows.items()],
    )
    if not math.isnan(income := totals["congestion_income"]):
        print(f"The changed flows also earn {whole(income)} of congestion income.")
    if (short_mwh := totals["baseline_shortage_mwh"]) > 0:
        value = found.shortage_per_mwh
        price = "the file's price" if value is None else f"{value:,g} each"
        print(f"The baseline's cost includes a shortage of {short_mwh:,.1f} MWh, at {price}.")
    if mwh := round(sum(found.extra_stored_mwh.values())):
        more = "more" if mwh > 0 else "less"
        print(f"The stores end with {abs(mwh):,} MWh {more} than the baseline's, at no price.")
    for each in (apart := found.apart):
        start, end = (f"{t.astimezone(found.zone):%Y-%m-%d %H:%M}" for t in (each.start, each.end))
        print(f"Not counted, {start} to {end}: {each.apart}.")
    if any(each.apart == NO_SHORTAGE_VALUE for each in apart):
        print("To count a shortage, give its price for a MWh with --shortage-value.")
