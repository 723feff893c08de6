"""What an area has gained against a baseline, period by period, over many versions.

The gain is the baseline's cost, less the area's own, plus its end prices times the change in its
exports. So the areas' gains and the congestion income on the changed flows add up to the saving.
"""

import math
from collections.abc import Iterable
from dataclasses import dataclass, replace
from datetime import datetime, tzinfo
from itertools import pairwise

import numpy as np

from tieline.area.explain.baseline import Baseline, Stint, baseline_flows, plan_baseline
from tieline.area.explain.congestion import congestion
from tieline.area.explain.term import Term, costs_between
from tieline.area.model.plan import SHED, Plan
from tieline.common.arrays import Floats
from tieline.study import OwnFile
from tieline.study.forecast.flows import StatedFlows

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
        self, stated: StatedFlows | None, shortage_per_mwh: float | None, zone: tzinfo
    ) -> None:
        self._stated, self._shortage_per_mwh, self._zone = stated, shortage_per_mwh, zone
        self.entries: list[Entry] = []
        # By store: how much more it holds at the end than in the baseline. That has no price.
        self.extra_stored_mwh: dict[str, float] = {}
        self._stint: Stint | None = None
        self._waiting: list[tuple[Entry, range]] = []  # for the baseline of that stint
        self._past: Plan | None = None

    def add(self, term: Term) -> None:
        if not (self._stint and self._stint.extend(term)):
            self.settle(term)
            self._stint = Stint(term, term, term.file)
        self._waiting += self._real_entries(term)

    def settle(self, following: Term | None = None) -> None:
        """Plans the baseline for the terms so far."""
        if not (stint := self._stint):
            return
        baseline = plan_baseline(stint, self._stated, self._past)
        self.entries += self._with_baseline(baseline)
        self._stint, self._waiting, self._past = None, [], None
        if baseline and following and stint.leads_to(following):
            stint.note_corrections(following)
            self._past = baseline.plan if baseline.inputs.own else baseline.corrected(stint)
        elif baseline:
            for name, mwh in baseline.left_mwh(stint).items():
                self.extra_stored_mwh[name] = self.extra_stored_mwh.get(name, 0) + mwh

    def _real_entries(self, term: Term) -> Iterable[tuple[Entry, range]]:
        hours, others = term.published.period_hours, baseline_flows(term, self._stated)
        exported, income, of_ties = np.zeros((3, term.brief.periods))
        for border in term.borders:
            mw = border.flow_mw - others[border.tie.name]
            change = replace(border, flow_mw=np.where(np.abs(mw) > _UNCHANGED_MW, mw, 0))
            exported += hours * change.export_mw
            income += hours * np.where(change.flow_mw, change.export_mw * change.own_per_mwh, 0)
            of_ties += congestion(change, hours).income
        cuts = self._cuts(term, np.isnan(income + of_ties))
        costs = costs_between(term.inputs, term.published.plan, cuts)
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

    def _with_baseline(self, baseline: Baseline | None) -> Iterable[Entry]:
        if not baseline:
            for entry, _ in self._waiting:
                yield replace(entry, apart=NO_COST if math.isnan(entry.cost) else NO_BASELINE)
            return
        cuts = [periods.start for _, periods in self._waiting] + [self._waiting[-1][1].stop]
        costs = costs_between(baseline.inputs, baseline.plan, cuts)
        hours, value = baseline.inputs.brief.period_ms / 3_600_000, self._shortage_per_mwh
        short_mw: Floats = baseline.shortfall_mw + baseline.plan.shortage(SHED)
        for cost, (entry, periods) in zip(costs.tolist(), self._waiting, strict=True):
            if unpriced_mwh := hours * float(baseline.shortfall_mw[periods].sum()):
                cost += unpriced_mwh * (math.nan if value is None else value)
            short_mwh = hours * float(short_mw[periods].sum())
            reasons = {
                NO_COST: entry.cost,
                NO_SHORTAGE_VALUE: cost,
                NO_END_PRICE: entry.extra_income + entry.congestion_income,
            }
            apart = next((why for why, money in reasons.items() if math.isnan(money)), "")
            yield replace(entry, baseline_cost=cost, baseline_shortage_mwh=short_mwh, apart=apart)
