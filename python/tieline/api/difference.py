"""How two schedules differ, tie by tie."""

from dataclasses import dataclass

from tieline.api.schedule import Schedule
from tieline.client import BadRequestError

# The two ends of a tie may disagree by this much, so a smaller change says nothing.
UNCHANGED_MW = 0.5


@dataclass(frozen=True)
class Change:
    """One tie, from the first schedule to the second. Periods and signs are as in the second."""

    tie: str
    periods_changed: int
    largest_mw: float
    largest_in_period: int
    net_mwh: float
    change_mw: list[float]  # one for each period that the two have in common


@dataclass(frozen=True)
class Difference:
    """The periods that both cover, and the ties that have changed, most changed first."""

    periods: range
    changes: list[Change]


def compare(first: Schedule, second: Schedule) -> Difference:
    """Compares like times, even if the horizon has rolled. A missing tie carries nothing."""
    shift = _periods_between(first, second)
    periods = range(max(0, -shift), min(second.periods, first.periods - shift))
    if not periods:
        raise BadRequestError(f"{first.name} and {second.name} have no period in common")
    changes = []
    for tie in sorted({*first.flows_mw, *second.flows_mw}):
        before = first.flows_mw.get(tie, [0.0] * first.periods)
        if _ends_swapped(first, second, tie):
            before = [-mw for mw in before]
        after = second.flows_mw.get(tie, [0.0] * second.periods)
        change_mw = [after[period] - before[period + shift] for period in periods]
        if changed := sum(abs(mw) > UNCHANGED_MW for mw in change_mw):
            largest = max(change_mw, key=abs)
            where, net_mwh = periods[change_mw.index(largest)], sum(change_mw) * second.period_hours
            changes.append(Change(tie, changed, largest, where, net_mwh, change_mw))
    return Difference(periods, sorted(changes, key=lambda change: -abs(change.largest_mw)))


def _ends_swapped(first: Schedule, second: Schedule, tie: str) -> bool:
    was, now = first.ties.get(tie), second.ties.get(tie)
    return bool(was and now and (was.from_area == now.to_area or was.to_area == now.from_area))


def _periods_between(first: Schedule, second: Schedule) -> int:
    if first.start is None or second.start is None:
        return 0
    return round((second.start - first.start).total_seconds() / 60 / second.period_minutes)
