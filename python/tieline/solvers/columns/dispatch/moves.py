"""Changes to the commitment that a programme may make in part.

A *move* gives one unit another commitment and other outputs within a window of periods, at whose
ends the unit is in the same state either way. So moves that do not overlap can be combined freely,
and the weights of those that do add up to 1 at most. A move is a difference from the present
outputs, which are therefore *held* wherever it changes them.
"""

from typing import NamedTuple, Self

import numpy as np

from tieline.common.arrays import Bools, Floats, Ints
from tieline.solvers.columns.arcs import cut_into_arcs
from tieline.solvers.columns.curves import Curves
from tieline.solvers.columns.dispatch.programme import Section
from tieline.solvers.columns.fleet import Fleet, Masks, Prices, Schedules
from tieline.solvers.columns.groups import sum_by_index, sum_rows_by_index
from tieline.solvers.columns.separable import Vertex
from tieline.solvers.columns.sparse import Block

_ROUNDING_MW = 1e-6
_ROUNDING_WEIGHT = 1e-7
_METRIC = 1e-7  # the dual of a row of weights moves no price, so it counts for little


class Moves(NamedTuple):
    """Tables are [move, period]. Each move has a row, over those that cover its first period."""

    unit: Ints
    window: Bools
    holds: Bools
    on: Floats  # this and the next three are differences
    output_mw: Floats
    reserve_mw: Floats
    cost: Floats
    weight: Floats
    dual: Floats
    idle: Floats  # passes since it last had any weight
    basic: Bools
    binds: Bools

    @classmethod
    def none(cls, periods: int) -> Self:
        marks, changes = np.zeros((2, 0, periods), np.bool_), np.zeros((3, 0, periods))
        unit, states = np.zeros(0, np.int64), np.zeros((2, 0), np.bool_)
        return cls._make([unit, *marks, *changes, *np.zeros((4, 0)), *states])

    @classmethod
    def between(cls, fleet: Fleet, now: Schedules, wanted: Schedules, holds: Bools) -> Self:
        """Cut the differences between schedules into moves, which change only the held outputs."""
        output_mw = holds * (wanted.output_mw - now.output_mw)
        changes = 1.0 * wanted.on - now.on, output_mw, holds * (wanted.reserve_mw - now.reserve_mw)
        wanted = wanted._replace(output_mw=now.output_mw + output_mw)
        old, new = (cut_into_arcs(_without_ramps(fleet), each) for each in (now, wanted))
        apart = holds | ((old.tail != new.tail) | (old.head != new.head)).reshape(holds.shape)
        run = runs(apart)
        numbers = 1 + np.arange(run.max())
        row = np.searchsorted(np.maximum.accumulate(run.max(axis=1)), numbers)
        window = run[row] == numbers[:, None]
        cut = (change[row] * window for change in changes)
        cost = sum_by_index(run.ravel(), new.cost - old.cost, len(row) + 1)[1:]
        unused = *np.zeros((3, len(row))), *np.zeros((2, len(row)), np.bool_)
        return cls._make([now.unit[row], window, holds[row] & window, *cut, cost, *unused])

    def take(self, which: Bools | Ints) -> "Moves":
        return Moves._make(field[which] for field in self)

    def join(self, other: "Moves") -> "Moves":
        return Moves._make(np.concatenate(pair) for pair in zip(self, other, strict=True))

    def obey(self, masks: Masks) -> Bools:
        starts, stops = self.on > 0, self.on < 0
        barred = starts & ~masks.may_be_on[self.unit] | stops & ~masks.may_be_off[self.unit]
        return ~np.asarray(barred.any(axis=1))

    def gains(self, fleet: Fleet, prices: Prices) -> Floats:
        return -prices.values(fleet.bus[self.unit], self.cost, self.output_mw, self.reserve_mw)

    def supply_mw(self, fleet: Fleet, sites: int) -> Floats | float:
        """Return what they add to a Coupling's supply."""
        if not len(used := np.flatnonzero(self.weight)):
            return 0.0
        movers, weight = fleet._replace(bus=fleet.bus[self.unit[used]]), self.weight[used, None]
        return movers.supply_mw(
            weight * self.output_mw[used], weight * self.reserve_mw[used], sites
        )

    def total(self, table: Floats | Bools, units: int) -> Floats:
        """Return the weighted sum of one of the tables, [unit, period]."""
        used = np.flatnonzero(self.weight)
        return sum_rows_by_index(self.unit[used], self.weight[used, None] * table[used], units)

    def held(self, units: int) -> Bools:
        held = np.zeros((units, self.holds.shape[1]), np.bool_)
        move, period = np.nonzero(self.holds)
        held[self.unit[move], period] = True
        return held

    def section(self, fleet: Fleet, prices: Prices) -> Section:
        """Its variables are the weights, then the levels of their rows."""
        (sites, periods), own = prices.energy.shape, np.arange(len(self.unit))
        change_mw, bus = np.hstack([self.output_mw, self.reserve_mw]), fleet.bus[self.unit]
        move, at = np.nonzero(np.abs(change_mw) > _ROUNDING_MW)
        place = np.where(at < periods, bus[move], sites - 1) * periods + at
        row, rival = np.nonzero(self.unit[:, None] == self.unit)
        covers = self.window[rival, self.window.argmax(axis=1)[row]]
        row, rival, zeros = row[covers], rival[covers], np.zeros(len(own))
        worth = sum_by_index(rival, self.dual[row], len(own))
        worth -= prices.values(bus, zeros, self.output_mw, self.reserve_mw)
        values = np.append(self.weight, sum_by_index(row, self.weight[rival], len(own)))
        return Section(
            Curves.linear(
                np.append(zeros, zeros - 1), np.ones(len(values)), np.append(self.cost, zeros)
            ),
            Block(place, move, change_mw[move, at]),
            [Block.filled(row, rival, 1), Block.filled(own, len(own) + own, -1)],
            zeros,
            _METRIC,
            Vertex(values, np.append(self.basic, ~self.binds), self.dual),
            np.append(worth, -self.dual),
            None,
        )

    def moved_to(self, vertex: Vertex) -> Self:
        weight, (basic, is_slack) = vertex.values[: len(self.unit)], np.split(vertex.basic, 2)
        weight = weight * (weight > _ROUNDING_WEIGHT)
        idle = np.where((weight > 0) | basic, 0, self.idle + 1)
        return self._replace(
            weight=weight, dual=vertex.duals, idle=idle, basic=basic, binds=~is_slack
        )


def runs(marked: Bools) -> Ints:
    """Number the runs of marked periods in a table from 1, and leave the rest 0."""
    begins = marked.copy()
    begins[:, 1:] &= ~marked[:, :-1]
    return np.asarray(begins.cumsum().reshape(marked.shape) * marked)


def _without_ramps(fleet: Fleet) -> Fleet:
    """The state of such a unit does not depend on its output, nor on a lag that changes no cost."""
    max_lag = np.where(fleet.always_open[..., -1], 0, fleet.max_lag)
    ample_mw = fleet.range_mw + 1
    return fleet._replace(ramp_up_mw=ample_mw, ramp_down_mw=ample_mw, max_lag=max_lag)
