"""How long a run that has an agreement goes on looking for a cheaper one, and how far it got."""

import math
from datetime import timedelta

from tieline.client.errors import BadRequestError
from tieline.v1.coordinator_pb2 import Improvement, Run

LONGEST = timedelta(days=7)


def improvement(
    good_enough_gap: float | str | None = None, improve_for: timedelta | None = None
) -> Improvement | None:
    """The gap is an amount of money, or a percentage of the value traded such as "0.5%"."""
    if good_enough_gap is None and improve_for is None:
        return None
    wanted = Improvement()
    if isinstance(good_enough_gap, str) and good_enough_gap.endswith("%"):
        wanted.gap_share = _amount(good_enough_gap[:-1], good_enough_gap) / 100
    elif good_enough_gap is not None:
        wanted.gap = _amount(good_enough_gap, good_enough_gap)
    if improve_for is not None:
        wanted.most_time.FromTimedelta(checked_time(improve_for))
    return wanted


def checked_time(improve_for: timedelta) -> timedelta:
    if not timedelta() <= improve_for <= LONGEST:
        raise BadRequestError(f"--improve-for: must be from 0s to a week, not {improve_for}")
    return improve_for


def gap_bound_of(run: Run) -> float | None:
    return run.gap_bound if math.isfinite(run.gap_bound) else None


def frozen_gap_bound_of(run: Run) -> float | None:
    return run.frozen_gap_bound if run.HasField("frozen_gap_bound") else None


def gap_note_of(run: Run) -> str | None:
    """A sentence for a schedule whose gap is wide or has no bound."""
    if run.no_gap_bound:
        return f"There is no gap bound, because {run.no_gap_bound}."
    if run.wide_gap:
        return "The gap bound is wider than the good-enough gap, so a cheaper schedule may exist."
    return None


def _amount(number: float | str, given: float | str) -> float:
    try:
        amount = float(number)
    except ValueError:
        amount = math.nan
    if not 0 <= amount < math.inf:
        raise BadRequestError(
            f"--good-enough-gap: {given!r} is neither an amount of money, such as 5000, "
            "nor a percentage of the value traded, such as 0.5%"
        )
    return amount
