"""`run`, `follow`, `runs` and `cancel`."""

import json
import logging
import sys
from datetime import timedelta
from functools import partial
from importlib import import_module
from pathlib import Path
from typing import Annotated, NoReturn

from typer import Argument, Exit, Option

from tieline.cli import options
from tieline.cli.exits import Status
from tieline.cli.outcome import outcome_of, report_of, summary_of
from tieline.client import Access, BadRequestError, Coordinator, UnavailableError, results
from tieline.client.improving import improvement
from tieline.common import changed
from tieline.operations.cluster import Cluster, loading
from tieline.v1.coordinator_pb2 import Run

log = logging.getLogger(__name__)


def run(
    folder: options.Dir,
    deadline: Annotated[
        str,
        Option(
            metavar="TIME",
            help="The time allowed, such as 900s or 15m. A run that takes longer is refused.",
        ),
    ],
    scenario: options.Scenario = "",
    from_period: Annotated[
        int | None,
        Option(
            metavar="K",
            min=0,
            max=2**32 - 1,
            help="Keep the periods before K as they are in the latest version. By default, a "
            "study with a start time keeps those whose gates have closed by its decision.",
        ),
    ] = None,
    what_if: Annotated[
        bool, Option("--what-if", help="Calculate a schedule without publishing it.")
    ] = False,
    allow_hold: options.AllowHold = False,
    key: Annotated[
        str,
        Option(
            help="A name for the run. If a run has this key already, the command follows "
            "that run and ignores the other options."
        ),
    ] = "",
    start: Annotated[
        str,
        Option(
            metavar="TIME",
            help="Move the horizon forward to begin at this time, such as 2030-01-31T00:00Z.",
        ),
    ] = "",
    back_to: Annotated[
        int | None,
        Option(
            metavar="VERSION",
            min=1,
            max=2**63,
            help="Build on this earlier version, if the horizon was moved by mistake.",
        ),
    ] = None,
    good_enough_gap: options.GoodEnoughGap = None,
    improve_for: options.ImproveFor = None,
    out: options.Out = None,
    as_json: options.Json = False,
) -> None:
    """Calculate and publish a schedule, and wait for the outcome.

    It waits through failovers. Ctrl-C stops the waiting, but does not cancel the run. The deadline
    counts from the submission. A local cluster first loads the scenario's files if they have
    changed.

    The exit status is 4 if the submission is not acknowledged within 30 s, if the outcome is still
    unknown 15 s after the deadline, or if the result cannot be written. The run may have committed
    nevertheless, so ask again with the key that the message gives.
    """
    time_allowed = timedelta(seconds=options.seconds("--deadline", deadline))
    wanted = improvement(good_enough_gap, options.time_to_improve(improve_for))
    options.check_out(out)
    access = Access.open(folder)
    with Coordinator(access.endpoint()) as coordinator:
        submit = partial(
            coordinator.submit,
            time_allowed,
            from_period=from_period,
            what_if=what_if,
            key=key,
            start=options.time("--start", start) if start else None,
            back_to_version=back_to or 0,
            improvement=wanted,
            allow_hold=allow_hold,
        )
        # A key's run has its outcome whatever has since become of its scenario.
        if scenario and Cluster.is_in(folder) and not (key and coordinator.has_run(key)):
            loading.load_scenario(Cluster.open(folder), scenario, partial(submit, check_only=True))
        elif what_if and not key:
            results.check_own_scenario(access, coordinator, scenario)
        has_loaded = changed.anything()
        decided = _wait_for(coordinator, submit(scenario=scenario), out)
    status, error = _collect(access, decided, out)
    if has_loaded and status == Status.BAD_INPUT:
        status = Status.REFUSED
    _conclude(decided, status, error, as_json=as_json)


def follow(
    folder: options.Dir,
    run_id: Annotated[
        str | None,
        Argument(metavar="[RUN]", help="The run's identifier. The default is the most recent run."),
    ] = None,
    out: options.Out = None,
    as_json: options.Json = False,
) -> None:
    """Wait for a run that has already started, and report its outcome."""
    options.check_out(out)
    access = Access.open(folder)
    with Coordinator(access.endpoint()) as coordinator:
        decided = _wait_for(coordinator, coordinator.run(run_id or newest(coordinator)), out)
    _conclude(decided, *_collect(access, decided, out), as_json=as_json)


def runs(
    folder: options.Dir,
    limit: Annotated[int, Option(min=1, max=10_000, help="The number of runs to list.")] = 20,
    as_json: options.Json = False,
) -> None:
    """List the most recent runs, back to those of the last thousand versions."""
    with Coordinator(Access.open(folder).endpoint()) as coordinator:
        listed = coordinator.runs(limit)
    if as_json:
        print(json.dumps({"runs": [report_of(run) for run in listed]}))
    else:
        from tieline.cli import screen

        screen.show_runs(listed)


def cancel(
    run_id: Annotated[
        str, Argument(metavar="RUN", help="The run's identifier, from `tieline runs`.")
    ],
    folder: options.Dir,
    as_json: options.Json = False,
) -> None:
    """Cancel a run. The exit status is 3 if it has already been committed or evaluated."""
    with Coordinator(Access.open(folder).endpoint()) as coordinator:
        decided = coordinator.cancel(run_id)
    if decided.outcome == Run.OUTCOME_REFUSED:
        _conclude(decided, Status.DONE, "", as_json=as_json)
    too_late = f"too late: the run is already {outcome_of(decided)}"
    _conclude(decided, Status.REFUSED, too_late, as_json=as_json)


def newest(coordinator: Coordinator) -> str:
    """The id of the newest run."""
    for run in coordinator.runs(1):
        return run.id
    raise BadRequestError("no run has been submitted")


def await_outcome(coordinator: Coordinator, submitted: Run) -> Run:
    """Waits for the outcome, showing the run's progress if someone is watching."""
    if not sys.stderr.isatty():
        return coordinator.follow(submitted)
    from tieline.cli import screen

    with screen.live_progress() as watch:
        return coordinator.follow(submitted, watch)


def _wait_for(coordinator: Coordinator, run: Run, out: Path | None) -> Run:
    try:
        if out:
            import_module("tieline.study")  # slow, so do it while the run is under way
        return await_outcome(coordinator, run)
    except KeyboardInterrupt:
        raise UnavailableError(
            f"run {run.id} goes on. Return to it with `tieline follow`, or with "
            f"--key {run.request.key}; stop it with `tieline cancel`"
        ) from None


def _collect(access: Access, decided: Run, out: Path | None) -> tuple[Status, str]:
    """Fetches what only the areas know. Returns the exit status, and any error to go with it."""
    if decided.refusal in (
        Run.REFUSAL_BAD_INPUT,
        Run.REFUSAL_AREA_FAILED,
        Run.REFUSAL_NO_AGREEMENT,
    ):
        texts = (f"{area}: {text}" for area, text in results.failures(access, decided).items())
        if decided.refusal == Run.REFUSAL_BAD_INPUT:  # Only an area's own keys get the details.
            return Status.BAD_INPUT, "\n".join(texts) or decided.reason
        return Status.REFUSED, "\n".join(texts)
    if decided.outcome == Run.OUTCOME_REFUSED:
        return Status.REFUSED, ""
    try:
        if out:
            results.save_run(access, decided, out)
        elif access.is_one_area():
            results.warn_of_own_shortages(access, decided)
    except (BadRequestError, UnavailableError, OSError) as error:
        # Not status 2, which promises that nothing has changed.
        return Status.UNAVAILABLE, f"{out} was not written: {error}"
    return Status.DONE, ""


def _conclude(decided: Run, status: Status, error: str, *, as_json: bool) -> NoReturn:
    report = report_of(decided)
    if error:
        log.error("%s", error)
        report["error"] = error
    # One write, even if output is unbuffered, so that commands which share a pipe keep their lines.
    print(f"{json.dumps(report) if as_json else summary_of(decided)}\n", end="")
    raise Exit(status)
