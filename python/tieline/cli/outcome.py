"""A run's outcome, as JSON for a program and as text for a person."""

import math
from collections.abc import Iterator, Sequence

from tieline.client.coordinator import seconds_taken, what_is_in_force
from tieline.client.improving import frozen_gap_bound_of, gap_bound_of, gap_note_of
from tieline.client.shortages import periods_text
from tieline.v1.coordinator_pb2 import Progress, Run


def outcome_of(run: Run) -> str | None:
    return _word(Run.Outcome.Name(run.outcome)) if run.outcome else None


def stage_of(run: Run) -> str:
    return _word(Progress.Stage.Name(run.progress.stage or Progress.STAGE_QUEUED))


def report_of(run: Run) -> dict[str, object]:
    """What --json prints."""
    has_schedule = run.outcome in (Run.OUTCOME_COMMITTED, Run.OUTCOME_EVALUATED)
    return {
        "run": run.id,
        "key": run.request.key,
        "submitted": run.submitted.ToJsonString(),
        "submitted_by": run.submitted_by or None,
        "operator_of": run.operator_of or None,
        "cancelled_by": run.cancelled_by or None,
        "grid_revision": run.grid_revision or None,
        "scenario": run.request.scenario or None,
        "from_period": run.request.from_period,
        "what_if": run.request.what_if,
        "stage": None if run.outcome else stage_of(run),
        "stuck": None if run.outcome else run.progress.stuck or None,
        "outcome": outcome_of(run),
        "refusal": _word(Run.Refusal.Name(run.refusal)) if run.refusal else None,
        "reason": run.reason or None,
        "warnings": list(run.warnings),
        "version": run.version or None,
        "latest_version": None if run.latest_version_unconfirmed else run.latest_version,
        "seconds": round(seconds_taken(run), 3),
        "rounds": run.progress.round,
        "solves": dict(sorted(run.progress.solves.items())),
        "held": list(run.held),
        "absent": list(run.absent),
        "frozen_gap_bound": frozen_gap_bound_of(run),
        "gap_bound": gap_bound_of(run) if has_schedule else None,
        "wide_gap": run.wide_gap,
        "gap_note": gap_note_of(run),
    }


def summary_of(run: Run) -> str:
    effort = (
        f"Run {run.id} took {seconds_taken(run):.1f} s, {run.progress.round} rounds "
        f"and {sum(run.progress.solves.values())} solves."
    )
    if run.outcome == Run.OUTCOME_REFUSED:
        by = f" by {run.cancelled_by}" if run.cancelled_by else ""
        return (
            f"Refused: {run.reason}{by}\nNothing was published; {what_is_in_force(run)}.\n{effort}"
        )
    headline = (
        f"Committed version {run.version}{'' if run.absent else ' in every area'}."
        if run.version
        else f"Evaluated. Nothing was published; {what_is_in_force(run)}."
    )
    gap = [
        _bound_note(gap_bound_of(run), "the central optimum"),
        gap_note_of(run),
        _bound_note(frozen_gap_bound_of(run), "the best one that keeps those areas' plans"),
    ]
    notes = [*frozen_notes(run.held, run.absent), lapse_note(run.unscheduled)]
    return "\n".join(filter(None, [headline, *notes, *gap, effort]))


def _bound_note(bound: float | None, best: str) -> str | None:
    """Rounded up, so that it stays true, unless the excess is only that of binary fractions."""
    if bound is None:
        return None
    most = math.ceil(round(100 * bound, 6)) / 100
    return f"The schedule costs at most {most:,.2f} more than {best}."


def lapse_note(unscheduled: Sequence[int]) -> str | None:
    if not unscheduled:
        return None
    return f"Nothing was scheduled in {periods_text(unscheduled)}: no version was in force."


def frozen_notes(held: Sequence[str], absent: Sequence[str]) -> Iterator[str]:
    if held:
        yield f"Held at their previous plans and flows: {', '.join(held)}."
    if absent:
        yield f"Absent, at the flows of their standing votes: {', '.join(absent)}."


def _word(enum_name: str) -> str:
    """REFUSAL_NO_AGREEMENT gives no_agreement."""
    return enum_name.partition("_")[2].lower()
