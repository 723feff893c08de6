"""What a person sees: tables, and a run's live progress."""

import math
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager

from rich import box
from rich.console import Console
from rich.table import Column, Table
from rich.text import Text

from tieline.api.difference import Change
from tieline.cli.outcome import outcome_of, stage_of
from tieline.client.coordinator import seconds_left, seconds_taken
from tieline.v1.coordinator_pb2 import Run, Schedule

_BARS = "▁▂▃▄▅▆▇█"
# The width of a schedule's table, less its names and bars.
_FIGURES_WIDTH = 29
_FEWEST_BARS = 12
# A flow that prints as zero has no direction.
_IDLE_MW = 0.5


def show_table(rows: Sequence[Mapping[str, object]], columns: Sequence[str]) -> None:
    table = _table(columns)
    for row in rows:
        table.add_row(*(Text("" if row[name] is None else str(row[name])) for name in columns))
    _console().print(table)


def show_figures(
    names: Sequence[str], figures: Sequence[str], rows: Sequence[Sequence[str]]
) -> None:
    """Some columns of names, and then some of figures. No rows make no table."""
    table = _table(names, figures)
    for row in rows:
        table.add_row(*map(Text, row))
    if rows:
        _console().print(table)


def show_changes(changes: Sequence[Change]) -> None:
    show_figures(
        ["tie"],
        ["periods changed", "largest, MW", "in period", "net, MWh"],
        [
            (
                change.tie,
                str(change.periods_changed),
                f"{change.largest_mw:+,.1f}",
                str(change.largest_in_period),
                f"{change.net_mwh:+,.0f}",
            )
            for change in changes
        ],
    )


def show_runs(runs: Sequence[Run]) -> None:
    rows = [
        {
            "run (by its time, in UTC)": run.id,
            "kind": _kind_of(run),
            "state": outcome_of(run) or stage_of(run),
            "version": run.version or None,
            "seconds": f"{seconds_taken(run):.1f}",
            "by": run.submitted_by.removeprefix("dispatcher "),
        }
        for run in runs
    ]
    if rows:
        show_table(rows, list(rows[0]))
        for run in runs:
            for warning in run.warnings:
                print(f"{run.id}: {warning}")
            if run.progress.stuck and not run.outcome:
                print(f"{run.id} will be refused unless this changes: {run.progress.stuck}")
    else:
        print("No run has been submitted.")


def show_schedule(schedule: Schedule) -> None:
    if not schedule.version:
        print("No version has been committed.")
        return
    console = _console()
    names_width = max((len(flow.tie) for flow in schedule.flows), default=0)
    bars = max(console.width - names_width - _FIGURES_WIDTH, _FEWEST_BARS)
    table = Table(
        "tie",
        title=f"Version {schedule.version}, flows in MW",
        caption="Bars run from a tie's least flow to its most. Yellow is negative.",
        box=box.SIMPLE_HEAD,
    )
    for heading in ("least", "mean", "most"):
        table.add_column(heading, justify="right")
    table.add_column("over time", no_wrap=True)
    for flow in schedule.flows:
        flow_mw = [mw for period, mw in enumerate(flow.mw) if period not in schedule.unscheduled]
        figures = min(flow_mw), sum(flow_mw) / len(flow_mw), max(flow_mw)
        cells = (f"{round(mw):,}" for mw in figures)
        table.add_row(Text(flow.tie), *cells, _sparkline(flow_mw, bars))
    console.print(table)
    show_shadow_prices({price.limit: price.per_mwh for price in schedule.shadow_prices})


def show_shadow_prices(prices: Mapping[str, Sequence[float]]) -> None:
    """The limits that have a price, the dearest first."""
    priced = {limit: [p for p in each if p > 0] for limit, each in prices.items()}
    rows = [
        (limit, str(len(each)), f"{sum(each) / len(each):,.2f}", f"{max(each):,.2f}")
        for limit, each in sorted(priced.items(), key=lambda item: -sum(item[1]))
        if each
    ]
    if rows:
        show_figures(["limit"], ["periods that it binds", "mean shadow price", "highest"], rows)


@contextmanager
def live_progress() -> Iterator[Callable[[Run], None]]:
    """One line on standard error, which is gone afterwards."""
    with Console(stderr=True).status("submitted") as line:
        yield lambda run: line.update(_progress_of(run))


def _table(names: Sequence[str], figures: Sequence[str] = ()) -> Table:
    """However narrow the terminal, the first column can be copied into another command."""
    return Table(
        *(Column(name, no_wrap=name == names[0], overflow="fold") for name in names),
        *(Column(name, justify="right") for name in figures),
        box=box.SIMPLE_HEAD,
        collapse_padding=True,
    )


def _progress_of(run: Run) -> Text:
    progress = run.progress
    is_known = progress.round > 1 or progress.mismatch_mw > 0
    mismatch = f"{progress.mismatch_mw:7.2f} MW" if is_known else "not known"
    line = Text.assemble(
        (f"{stage_of(run):<8}", "bold"),
        f"round {progress.round:<4} mismatch {mismatch}",
        f"  {max(0.0, seconds_left(run)):.0f} s left",
    )
    if late := progress.waiting_for:
        line.append(f"  awaiting {late[0] if len(late) == 1 else f'{len(late)} areas'}", "dim")
    return line


def _kind_of(run: Run) -> str:
    request = run.request
    horizon = f"from period {request.from_period}" if request.from_period else "day-ahead"
    return ", ".join(filter(None, [horizon, "what-if" * request.what_if, request.scenario]))


def _sparkline(flow_mw: Sequence[float], most_bars: int) -> Text:
    least, span = min(flow_mw), max(max(flow_mw) - min(flow_mw), _IDLE_MW)
    stride = math.ceil(len(flow_mw) / most_bars)
    line = Text()
    for mw in flow_mw[::stride]:
        bar = _BARS[round((mw - least) / span * (len(_BARS) - 1))]
        line.append(bar, "dim" if abs(mw) < _IDLE_MW else "cyan" if mw > 0 else "yellow")
    return line


def _console() -> Console:
    """In a pipe there is no width to keep to."""
    console = Console()
    return console if console.is_terminal else Console(width=200)
