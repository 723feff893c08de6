"""`run`, `runs` and `cancel`."""

import json
import logging
import sys
from collections.abc import Callable
from contextlib import AbstractContextManager, nullcontext
from datetime import timedelta
from typing import Annotated

from typer import Argument, Exit, Option

from tieline.cli import options
from tieline.cli.exits import Status
from tieline.cli.outcome import outcome_of, report_of, summary_of
from tieline.client import BadRequestError, Coordinator, UnavailableError
from tieline.cluster import Cluster, loading, results
from tieline.v1.coordinator_pb2 import Run

log = logging.getLogger(__name__)


def run(
    folder: options.Dir,
    deadline: Annotated[
        str, Option(metavar="TIME", help="Refuse the run after this long, such as 900s or 15m.")
    ],
    scenario: options.Scenario = "",
    from_period: Annotated[
        int,
        Option(metavar="K", min=0, max=2**32 - 1, help="Keep the periods before K as they are."),
    ] = 0,
    what_if: Annotated[bool, Option("--what-if", help="Evaluate, and publish nothing.")] = False,
    key: Annotated[str, Option(help="The same key again follows the same run.")] = "",
    out: options.Out = None,
    as_json: options.Json = False,
) -> None:
    """Submit a run and follow it to its outcome."""
    time_allowed = timedelta(seconds=options.seconds("--deadline", deadline))
    options.check_out(out)
    cluster = Cluster.open(folder)
    if scenario:
        loading.load_scenario(cluster, scenario)
    with Coordinator(cluster.endpoint()) as coordinator:
        submitted = coordinator.submit(
            time_allowed, scenario=scenario, from_period=from_period, what_if=what_if, key=key
        )
        decided = follow(coordinator, submitted)

    status, errors = Status.DONE, []
    if decided.outcome == Run.OUTCOME_REFUSED:
        status = Status.BAD_INPUT if decided.refusal == Run.REFUSAL_BAD_INPUT else Status.REFUSED
        if decided.refusal in (Run.REFUSAL_BAD_INPUT, Run.REFUSAL_AREA_FAILED):
            errors = [
                f"{area}: {text}" for area, text in results.failures(cluster, decided).items()
            ]
    elif out:
        try:
            results.save_run(cluster, decided, out)
        except (BadRequestError, UnavailableError, OSError) as error:
            # Not status 2, which promises that nothing has changed.
            status, errors = Status.UNAVAILABLE, [f"{out} was not written: {error}"]
    _conclude(decided, errors, as_json=as_json)
    raise Exit(status)


def runs(
    folder: options.Dir,
    limit: Annotated[int, Option(min=1, max=10_000, help="How many to list.")] = 20,
    as_json: options.Json = False,
) -> None:
    """List the newest runs."""
    with Coordinator(Cluster.open(folder).endpoint()) as coordinator:
        newest = coordinator.runs(limit)
    if as_json:
        print(json.dumps({"runs": [report_of(run) for run in newest]}))
    else:
        from tieline.cli import screen

        screen.show_runs(newest)


def cancel(
    run_id: Annotated[str, Argument(metavar="RUN", help="As `tieline runs` lists it.")],
    folder: options.Dir,
    as_json: options.Json = False,
) -> None:
    """Refuse a run that has no outcome yet."""
    with Coordinator(Cluster.open(folder).endpoint()) as coordinator:
        decided = coordinator.cancel(run_id)
    too_late = decided.outcome != Run.OUTCOME_REFUSED
    errors = [f"too late: the run is already {outcome_of(decided)}"] if too_late else []
    _conclude(decided, errors, as_json=as_json)
    raise Exit(Status.REFUSED if too_late else Status.DONE)


def follow(coordinator: Coordinator, submitted: Run) -> Run:
    """Waits for the outcome, showing the run's progress if someone is watching."""
    try:
        with _watcher() as watch:
            return coordinator.follow(submitted, watch)
    except KeyboardInterrupt:
        raise UnavailableError(
            f"run {submitted.id} goes on. Follow it with --key {submitted.request.key}, "
            "or stop it with `tieline cancel`"
        ) from None


def _watcher() -> AbstractContextManager[Callable[[Run], None]]:
    if not sys.stderr.isatty():
        return nullcontext(lambda _: None)
    from tieline.cli import screen

    return screen.live_progress()


def _conclude(decided: Run, errors: list[str], *, as_json: bool) -> None:
    for error in errors:
        log.error("%s", error)
    report = report_of(decided) | ({"error": "; ".join(errors)} if errors else {})
    print(json.dumps(report) if as_json else summary_of(decided))
