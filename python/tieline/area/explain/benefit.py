"""What an area has gained against a baseline, period by period, over many versions.

The gain is the baseline's cost, less the area's own, plus its end prices times the change in its
exports. So the areas' gains and the congestion income on the changed flows add up to the saving.
"""

import math
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, replace
from datetime import datetime, tzinfo
from itertools import pairwise

import numpy as np

from tieline.area.explain.baseline import Baseline, Course
from tieline.area.explain.congestion import congestion
from tieline.area.explain.other_flows import ClosedTies, StatedSchedule
from tieline.area.explain.term import Term, costs_between
from tieline.area.model.plan import SHED
from tieline.common.arrays import Floats
from tieline.study import OwnFile

NO_END_PRICE = "a tie whose flow differs from the baseline's has no end price"
NO_SHORTAGE_VALUE = "the baseline falls short, and no value of shortage was given"
NO_BASELINE = "no plan was found for the baseline's flows"
NO_COST = "only the area's external program can price its plans"

_UNCHANGED_MW = 1e-6


@dataclass(frozen=True)
class Entry:
    """One period, or with an own solver several of one version and day. NaN is unknown."""

    start: datetime
    end: datetime
    version: int | None = None
    cost: float = math.nan
    baseline_cost: float = math.nan
    extra_export_mwh: float = math.nan  # net, beyond the baseline's
    extra_income: float = math.nan  # from that, at the area's end prices
    congestion_income: float = math.nan  # on the changed flows; the whole of each tie's
    baseline_shortage_mwh: float = math.nan
    apart: str = ""  # why it counts in no total

    @property
    def gain(self) -> float:
        return self.baseline_cost - self.cost + self.extra_income


class Tally:
    """Takes terms in the order of time, and keeps no more than two of them."""

    def __init__(
        self, others: ClosedTies | StatedSchedule, shortage_per_mwh: float | None, zone: tzinfo
    ) -> None:
        self._others, self._shortage_per_mwh, self._zone = others, shortage_per_mwh, zone
        self.entries: list[Entry] = []
        self.baseline = Baseline()

    def add(self, term: Term) -> None:
        flows_mw = self._others.flows_mw(term)
        course = self.baseline.follow(term, flows_mw, self._others.brief(term, flows_mw))
        self.entries += self._with_baseline([*self._real_entries(term, flows_mw)], course)

    def _real_entries(
        self, term: Term, others: Mapping[str, Floats]
    ) -> Iterable[tuple[Entry, range]]:
        hours = term.published.period_hours
        exported, income, of_ties = np.zeros((3, term.brief.periods))
        for border in term.borders:
            mw = border.flow_mw - others[border.tie.name]
            change = replace(border, flow_mw=np.where(np.abs(mw) > _UNCHANGED_MW, mw, 0))
            exported += hours * change.export_mw
            income += hours * np.where(change.flow_mw, change.export_mw * change.own_per_mwh, 0)
            of_ties += congestion(change, hours).income
        cuts = self._cuts(term, np.isnan(income + of_ties))
        costs = costs_between(term.inputs, term.published.plan, cuts, self._shortage_per_mwh)
        for cost, (first, stop) in zip(costs.tolist(), pairwise(cuts), strict=True):
            entry = Entry(term.time_of(first), term.time_of(stop), term.published.version, cost)
            mwh, earned, rent = (
                float(row[first:stop].sum()) for row in (exported, income, of_ties)
            )
            entry = replace(
                entry, extra_export_mwh=mwh, extra_income=earned, congestion_income=rent
            )
            yield entry, range(first, stop)

    def _cuts(self, term: Term, is_unpriced: Iterable[bool]) -> list[int]:
        """An own solver builds its model for each, so it gets only those that totals need."""
        periods = term.periods
        if not isinstance(term.file, OwnFile):
            return [*periods, periods.stop]
        kinds = [
            (lacks, term.time_of(k).astimezone(self._zone).date())
            for k, lacks in enumerate(is_unpriced)
        ]
        changes = [k for k in periods[1:] if kinds[k] != kinds[k - 1]]
        return [periods.start, *changes, periods.stop]

    def _with_baseline(
        self, real: list[tuple[Entry, range]], baseline: Course | None
    ) -> Iterable[Entry]:
        if not baseline:
            for entry, _ in real:
                yield replace(entry, apart=NO_COST if math.isnan(entry.cost) else NO_BASELINE)
            return
        hours, value = baseline.term.published.period_hours, self._shortage_per_mwh
        costs, of_loops = [entry.cost for entry, _ in real], np.zeros(baseline.term.brief.periods)
        if not baseline.is_real:
            cuts = [periods.start for _, periods in real] + [real[-1][1].stop]
            costs = costs_between(baseline.inputs, baseline.plan, cuts, value).tolist()
            of_loops = self._others.loop_costs(baseline.term, baseline.plan)
        short_mw: Floats = baseline.shortfall_mw + baseline.plan.shortage(SHED)
        for cost, (entry, periods) in zip(costs, real, strict=True):
            if unpriced_mwh := hours * float(baseline.shortfall_mw[periods].sum()):
                cost += unpriced_mwh * (math.nan if value is None else value)
            short_mwh = hours * float(short_mw[periods].sum())
            loop_cost = float(of_loops[periods].sum())
            reasons = {
                NO_COST: entry.cost,
                NO_SHORTAGE_VALUE: cost,
                NO_END_PRICE: entry.extra_income + entry.congestion_income + loop_cost,
            }
            apart = next((why for why, money in reasons.items() if math.isnan(money)), "")
            cost += 0 if apart else loop_cost
            yield replace(entry, baseline_cost=cost, baseline_shortage_mwh=short_mwh, apart=apart)
