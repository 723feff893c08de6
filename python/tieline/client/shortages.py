"""Load shedding, reserve shortfall and overloads, put into words for the area's own operator."""

import json
import logging
from collections.abc import Iterable, Mapping
from itertools import groupby

from tieline.v1.acceptance_pb2 import AnsweredRun, Shortage

log = logging.getLogger(__name__)

NEGLIGIBLE_MW = 0.005  # the validator's tolerance
# By the name of the series in a plan.
_TITLES = {
    "shed_mw": "LOAD SHEDDING",
    "reserve_short_mw": "RESERVE SHORTFALL",
    "overload_mw": "LINE OVERLOAD",
}
_OWN_SHED = "x-shed_mw"  # the sum of those series of an own solver that shed load

Shortages = dict[str, Shortage]
"""By the name of the series, and only those that are above zero in some period."""


def of_series(series: Mapping[str, Iterable[float]], from_period: int = 0) -> Shortages:
    """Summarise a plan's series, leaving out the periods before `from_period`."""
    found = {}
    for name in _TITLES:
        ahead = list(enumerate(series.get(name, ())))[from_period:]
        if short_mw := {period: mw for period, mw in ahead if mw > NEGLIGIBLE_MW}:
            found[name] = Shortage(periods=short_mw.keys(), peak_mw=max(short_mw.values()))
    return found


def of_document(plan_json: bytes, from_period: int = 0) -> Shortages:
    """Most plans have none of the series, and searching takes far less time than parsing."""
    if not any(f'{name}"'.encode() in plan_json for name in _TITLES):
        return {}
    plan = json.loads(plan_json)
    return of_series({"shed_mw": plan.get(_OWN_SHED, ())} | plan, from_period)


def of_entry(run: AnsweredRun) -> Shortages:
    both = zip(_TITLES, (run.shed, run.reserve_short, run.overload), strict=True)
    return {name: shortage for name, shortage in both if shortage.periods}


def describe(shortages: Shortages) -> list[str]:
    """One line for each."""
    return [
        f"{_TITLES[name]} of up to {shortage.peak_mw:,.2f} MW in {periods_text(shortage.periods)}"
        for name, shortage in shortages.items()
    ]


def warn(area: str, shortages: Shortages) -> None:
    """On standard error, since a run's report is public and may be passed on."""
    for line in describe(shortages):
        log.warning("%s: %s", area, line)


def periods_text(periods: Iterable[int]) -> str:
    """2, 3, 4 and 7 give "periods 2-4, 7"."""
    periods = list(periods)
    groups = groupby(enumerate(periods), lambda pair: pair[1] - pair[0])
    stretches = ([period for _, period in group] for _, group in groups)
    texts = (f"{s[0]}-{s[-1]}" if len(s) > 1 else str(s[0]) for s in stretches)
    return f"period{'s' * (len(periods) > 1)} {', '.join(texts)}"
