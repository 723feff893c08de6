"""What a plan costs an area, what its trade earns, and its gain against going alone.

These are also the fields of `tieline report --json`. `net_cost` is `cost` less `income`, which is
the sum of the `trades` at their border prices. `gain` is `alone.cost` less `net_cost`. `least_gain`
is proven, since it starts from the lower bound `alone.least_cost`.
"""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np

from tieline.area.alone import Alone, go_alone
from tieline.area.explain.congestion import congestion
from tieline.area.explain.published import Border, Published
from tieline.area.validator import Verdict, validate
from tieline.area.validator.own import dispatch_of
from tieline.study import OwnFile


@dataclass(frozen=True)
class Trade:
    """What crosses one tie, and what that earns at the tie's border prices."""

    tie: str
    neighbour: str
    exported_mwh: float
    imported_mwh: float
    income: float  # negative for a net payment; it includes half of the congestion income
    # These are the whole tie's, and the same at both ends.
    loss_mwh: float
    loss_cost: float
    congestion_income: float  # after the cost of the losses


class Account:
    """Money and energy count from the run's `from_period` on: the past was not open to it."""

    def __init__(
        self, published: Published, prices_per_mwh: Mapping[str, Sequence[float]] | None = None
    ) -> None:
        """A version that was stored without end prices needs its border prices to be given."""
        self._published, self._prices_per_mwh = published, prices_per_mwh or {}
        self._inputs, self.plan = published.inputs, published.plan
        self.area, self.from_period = self._inputs.name, self._inputs.brief.from_period

    @cached_property
    def cost(self) -> float:
        """Production, start-ups, stores and priced shortages, as the validator prices them."""
        cost = self._verdict.paid_cost
        return math.nan if cost is None else cost

    @cached_property
    def trades(self) -> list[Trade]:
        return [self._trade(border) for border in self._published.borders.values()]

    @property
    def income(self) -> float:
        """Exports less imports, at the border prices. NaN if one of those is not known."""
        return sum((trade.income for trade in self.trades), 0.0)

    @property
    def net_cost(self) -> float:
        return self.cost - self.income

    @cached_property
    def alone(self) -> Alone:
        """Solves the area without its ties, which takes seconds."""
        inputs, verdict = self._inputs, self._verdict
        if isinstance(inputs.content, OwnFile) and not verdict.valid:  # It began otherwise.
            content = replace(inputs.content, began_as=dispatch_of(inputs, self.plan))
            inputs = replace(inputs, content=content)
        return go_alone(inputs, verdict.penalty if verdict.misses_a_level else 0)

    @property
    def gain(self) -> float | None:
        """Against the best plan found for going alone. None if there is none."""
        return None if self.alone.cost is None else self.alone.cost - self.net_cost

    @property
    def least_gain(self) -> float | None:
        """Against any plan for going alone. None if it is proven that there is none."""
        return None if self.alone.least_cost is None else self.alone.least_cost - self.net_cost

    @cached_property
    def _verdict(self) -> Verdict:
        return validate(self._inputs, self.plan)

    def _trade(self, border: Border) -> Trade:
        name, hours, start = border.tie.name, self._published.period_hours, self.from_period
        mwh = hours * border.export_mw[start:]
        halfway = (border.from_per_mwh + border.to_per_mwh) / 2
        prices = np.array(self._prices_per_mwh.get(name, halfway))[start:]
        exported, imported = (float(np.maximum(way, 0).sum()) for way in (mwh, -mwh))
        income = float(mwh @ np.where(mwh, prices, 0))
        of_tie = (float(series[start:].sum()) for series in congestion(border, hours)[1:])
        return Trade(name, border.neighbour, exported, imported, income, *of_tie)
