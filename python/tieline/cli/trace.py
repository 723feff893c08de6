"""`trace`."""

import json
from dataclasses import asdict
from pathlib import Path
from typing import Annotated

from typer import Argument, Option

from tieline.api.trace import Trace
from tieline.api.trace_round import Round
from tieline.cli import options
from tieline.cli.outcome import report_of, stage_of, summary_of
from tieline.cli.runs import newest
from tieline.client import Access, BadRequestError, Coordinator
from tieline.common.files import replacing_output
from tieline.v1.coordinator_pb2 import Run

# Each column's heading, the field that it shows, and the format of its figures.
_COLUMNS = (
    ("round", "round", "d"),
    ("branch", "branch", "d"),
    ("seconds", "seconds", ".2f"),
    ("stage", "stage", ""),
    ("task", "task", ""),
    ("mismatch MW", "mismatch_mw", ".3f"),
    ("primal", "primal_residual", ".2e"),
    ("dual", "dual_residual", ".2e"),
    ("gap", "gap_bound", ".2e"),
    ("net penalty", "net_penalty", ".2e"),
    ("tie penalty", "tie_penalty", ".2e"),
    ("waited for", "waited_for", ""),
)


def trace(
    folder: options.Dir,
    run_id: Annotated[
        str | None,
        Argument(metavar="[RUN]", help="The run's identifier. The default is the most recent run."),
    ] = None,
    plot: Annotated[
        Path | None, Option(metavar="FILE", help="Plot the rounds in this .png, .svg or .pdf file.")
    ] = None,
    as_json: options.Json = False,
) -> None:
    """Show a run's iteration log: the stage, residuals, gap and penalties of each round.

    Each round has its `round`, its `branch` (0 is the main one), the `seconds` since submission,
    the `stage`, the `task` that the areas had, and the area that it `waited_for`. `mismatch_mw` is
    the widest disagreement on a tie. `primal_residual` values the areas' distance from their
    targets at their prices, and `dual_residual` is the root mean square of their prices' distance
    from the multipliers. `gap_bound` is the round's own, or else that of the best schedule so far.
    `net_penalty` and `tie_penalty` are the median ADMM weights. An operator's trace is `redacted`:
    it lacks the residuals, gaps, penalties and other areas' names.

    An open run's trace goes up to its last checkpoint, and a failover loses no round. Rounds that
    never finished are skipped, except a run's last. A run of up to 200 rounds keeps them all. The
    last 500 longer runs keep up to about 5,000. Beyond that, a trace is `thinned` to 200 rounds.
    """
    with Coordinator(Access.open(folder).endpoint()) as coordinator:
        message = coordinator.trace(run_id or newest(coordinator))
    found = Trace.from_message(message)
    if plot:
        _draw(found, plot)
    if as_json:
        lines = {"thinned": found.thinned, "redacted": found.redacted}
        print(json.dumps(report_of(message.run) | lines | {"trace": [*map(asdict, found.rounds)]}))
    elif plot:
        print(f"Drew {len(found.rounds)} rounds in {plot}.")
    else:
        print(*_table(found.rounds), *_notes(found), _standing(message.run), sep="\n")


def _draw(found: Trace, path: Path) -> None:
    try:
        with replacing_output(path) as partial:
            found.plot().savefig(partial, dpi=110, format=path.suffix[1:] or "png")
    except ImportError:
        raise BadRequestError("--plot: needs matplotlib, of the extra `analysis`") from None
    except (OSError, ValueError) as error:
        raise BadRequestError(f"--plot: {path}: {error}") from None


def _table(rounds: tuple[Round, ...]) -> list[str]:
    """One line a round however narrow the terminal, and no column that is empty throughout."""
    columns = []
    for heading, name, style in _COLUMNS:
        values = [getattr(one, name) for one in rounds]
        if any(value is not None for value in values) and (name != "branch" or any(values)):
            cells = [heading, *("-" if v is None else format(v, style) for v in values)]
            width = max(map(len, cells))
            columns.append([cell.rjust(width) if style else cell.ljust(width) for cell in cells])
    return ["  ".join(row).rstrip() for row in zip(*columns, strict=True)]


def _notes(found: Trace) -> list[str]:
    notes = {
        "No round has ended.": not found.rounds,
        "Only some of this long run's rounds have been kept.": found.thinned,
        "An operator sees no residuals, gaps, penalties or other areas' names.": found.redacted,
    }
    return [note for note, applies in notes.items() if applies]


def _standing(run: Run) -> str:
    if run.outcome:
        return summary_of(run)
    areas = ", ".join(run.progress.waiting_for)
    waiting = f", waiting for {areas}" if areas else ""
    return f"Run {run.id} is at round {run.progress.round}, in the {stage_of(run)} stage{waiting}."
