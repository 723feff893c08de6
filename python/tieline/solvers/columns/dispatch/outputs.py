"""The units' outputs as variables, of which a programme needs only a few.

Most outputs rest at a bound or a kink, since their price is far from their cost. And most ramps do
not bind. So an output is *chosen* only near the margin, and a ramp *watched* only near a jump.
"""

from copy import copy
from typing import NamedTuple, Self

import numpy as np

from tieline.common.arrays import Bools, Floats, Ints
from tieline.solvers.columns.compiled import compiled, helper
from tieline.solvers.columns.curves import Curves
from tieline.solvers.columns.dispatch.programme import Section
from tieline.solvers.columns.dispatch.ranges import HIGH, KNEE, LOW, Ranges
from tieline.solvers.columns.fleet import Fleet, Prices, Schedules
from tieline.solvers.columns.separable import Vertex
from tieline.solvers.columns.sparse import Block
from tieline.solvers.problem import AreaProblem

_ROUNDING_MW = 1e-6
_KEPT_SHARE = 0.3  # a ramp of which so much is used stays watched in the next solve
_METRIC = 1e-3  # the dual of a ramp moves the price of one unit alone
_MW, _COST, _SLOPE = 0, 1, 2  # of a knot of a unit's curve


class _Parts(NamedTuple):
    """Tables are [unit, period, (below the knee, above)]. Output is their sum less the knee."""

    mw: Floats
    price: Floats  # of the chosen ones
    basic: Bools
    chosen: Bools


class _Ramps(NamedTuple):
    """The change in output into a period, [unit, period]. One more period is never watched."""

    dual: Floats
    binds: Bools
    watched: Bools


class _Forgone(NamedTuple):
    """By unit whose initial output is a range. Its first reserve is counted from the top of that,
    so it forgoes some if its first output lies more than a ramp below."""

    mw: Floats
    price: Floats
    basic: Bools


class Outputs:
    """All outputs and ramps, where the last programme left them. Its tables change in place."""

    def __init__(self, problem: AreaProblem, fleet: Fleet) -> None:
        units, periods = len(problem.units), problem.periods
        self._fleet, self._periods, self._sites = fleet, periods, len(problem.load_share)
        self._ranges = Ranges.all_off((units, periods))
        shape = 2, units, periods, 2
        self._parts = _Parts(*np.zeros(shape), *np.zeros(shape, np.bool_))
        by_ramp = units, periods + 1
        self._ramps = _Ramps(np.zeros(by_ramp), *np.zeros((2, *by_ramp), np.bool_))
        self._chosen = self._watched = np.zeros(0, np.int64)  # of the last selection
        is_slow = fleet.ramp_up_mw + fleet.ramp_down_mw < fleet.range_mw
        self._ranged = ranged = np.flatnonzero(is_slow & (fleet.initial_low_mw < fleet.initial_mw))
        self._forgone = _Forgone._make([*np.zeros((2, len(ranged))), np.zeros(len(ranged), bool)])
        self._ramps.watched[ranged, 0] = True

    def copy(self) -> Self:
        twin = copy(self)
        twin._ranges = Ranges._make(map(np.copy, self._ranges))
        twin._parts = _Parts._make(map(np.copy, self._parts))
        twin._ramps = _Ramps._make(map(np.copy, self._ramps))
        twin._forgone = _Forgone._make(map(np.copy, self._forgone))
        return twin

    @property
    def on(self) -> Bools:
        return self._ranges.on

    def commit(self, units: Ints, on: Bools, output_mw: Floats, held: Bools) -> None:
        """Give some units these commitments and outputs. The held outputs can then not move."""
        self._ranges.commit(self._fleet, units, on)
        _place(self._fleet, self._ranges, self._parts.mw, units, output_mw, held)
        for table in self._ramps:
            table[units, 1:-1] *= on[:, 1:] & on[:, :-1]

    def changed_by(self, units: Ints, on: Bools) -> Bools:
        """Mark the periods in which these commitments would change the units' ranges."""
        return self._ranges.changed_by(self._fleet, units, on)

    def forget(self) -> None:
        """Keep only what the basis needs, and the ramps that are in use."""
        self._parts.chosen[:], self._ramps.watched[:] = self._parts.basic, self._ramps.binds
        self._ramps.watched[self._ranged, 0] = True
        _watch_ramps(self._fleet, self._ranges, self._parts.mw, self._ramps.watched, _KEPT_SHARE)

    def watch_broken_ramps(self) -> bool:
        """Return whether there were any."""
        watched = self._ramps.watched
        return _watch_ramps(self._fleet, self._ranges, self._parts.mw, watched, 1.0)

    def choose(self, prices: Prices, near: float) -> float:
        """Add the parts whose price is this near their cost, or past it, or on a watched ramp.
        Return the most that one of the new ones could gain for a MW."""
        self._forgone.price[:] = self._ramps.dual[self._ranged, 0] - prices.reserve[0]
        return _choose(self._fleet, self._ranges, self._parts, self._ramps, prices, near)

    def counted_mw(self) -> Floats:
        """Return a Coupling's supply, as a programme counts it. Where reserve has no price, a part
        above the knee may fill before the one below, and there is then more reserve than this."""
        supply_mw = np.zeros((self._sites + 1, self._periods))
        _count_supply(self._fleet, self._ranges, self._parts.mw, supply_mw)
        supply_mw[-1, 0] -= self._forgone.mw.sum()
        return supply_mw.ravel()

    def schedules(self, units: Ints) -> Schedules:
        """Their costs leave out the starts."""
        on = self.on[units]
        found = Schedules(units, on, np.zeros(on.shape), np.zeros(on.shape), np.zeros(len(on)))
        _read_schedules(self._fleet, self._ranges, self._parts.mw, found)
        return found

    def keep_ramps(self, units: Ints) -> Bools:
        kept = np.ones(len(units), np.bool_)
        _check_ramps(self._fleet, self._ranges, self._parts.mw, units, kept)
        return kept

    def section(self) -> Section:
        """Its variables are the chosen parts, forgone reserves and the watched ramps' levels."""
        fleet, parts, ramps, periods = self._fleet, self._parts, self._ramps, self._periods
        self._chosen = chosen = np.flatnonzero(parts.chosen)
        self._watched = watched = np.flatnonzero(ramps.watched)
        column, rows, forgone = np.arange(len(chosen)), np.arange(len(watched)), self._forgone
        forgoes = len(chosen) + np.arange(len(self._ranged))
        unit, period = np.divmod(chosen >> 1, periods)
        lifts = np.flatnonzero((chosen & 1 == 0) & (period + 1 < periods))
        reserves = self._sites * periods + np.concatenate([period, period[lifts] + 1, 0 * forgoes])
        feeds = Block(
            np.append(fleet.bus[unit] * periods + period, reserves),
            np.concatenate([column, column, lifts, forgoes]),
            np.repeat([1.0, -1.0, 1.0, -1.0], [len(column), len(column), len(lifts), len(forgoes)]),
        )

        ramped, into = np.divmod(watched, periods + 1)
        cell, mw, later = watched - ramped, parts.mw.ravel()[chosen], into > 0
        # The parts on either side of a ramp are all chosen, and so are neighbours.
        after = np.searchsorted(chosen, 2 * cell)
        before = after[later] - 2
        blocks = [
            *(Block.filled(rows[later], before + part, -1) for part in range(2)),
            *(Block.filled(rows, after + part, 1) for part in range(2)),
            Block.filled(rows[~later], forgoes, 1),
            Block.filled(rows, len(chosen) + len(forgoes) + rows, -1),
        ]
        knees_mw = self._ranges.edges_mw.reshape(-1, 3)[:, KNEE]
        rhs = knees_mw[cell] - knees_mw[cell - 1] * later
        levels = mw[after] + mw[after + 1]
        levels[later] = levels[later] - mw[before] - mw[before + 1]
        levels[~later] += forgone.mw
        up, down = fleet.ramp_up_mw[ramped], fleet.ramp_down_mw[ramped]
        top_mw = np.minimum(self._ranges.cap_mw[ramped, 0] - up, fleet.initial_mw[ramped])
        limits = Curves.linear(
            np.append(np.zeros(len(forgoes)), np.where(later, 0, top_mw) - down),
            np.append(
                fleet.range_mw[self._ranged], np.where(later, up, 2 * fleet.range_mw[ramped])
            ),
        )
        duals = ramps.dual.ravel()[watched]
        basic = [parts.basic.ravel()[chosen], forgone.basic, ~ramps.binds.ravel()[watched]]
        return Section(
            Curves.stack(self._curves(), limits),
            feeds,
            blocks,
            rhs,
            _METRIC,
            Vertex(np.concatenate([mw, forgone.mw, levels - rhs]), np.concatenate(basic), duals),
            np.concatenate([parts.price.ravel()[chosen], forgone.price, -duals]),
            into,
        )

    def move_to(self, vertex: Vertex) -> None:
        """Adopt a solution for the last selection."""
        chosen, watched, count = self._chosen, self._watched, len(self._chosen)
        self._parts.mw.ravel()[chosen] = vertex.values[:count]
        self._parts.basic.ravel()[chosen] = vertex.basic[:count]
        levels = count + len(self._ranged)
        self._forgone.mw[:] = vertex.values[count:levels]
        self._forgone.basic[:] = vertex.basic[count:levels]
        self._ramps.binds.ravel()[watched] = ~vertex.basic[levels:]
        self._ramps.dual.ravel()[watched] = vertex.duals * ~vertex.basic[levels:]

    def _curves(self) -> Curves:
        most = len(self._chosen) * self._fleet.curve.shape[1]
        variable, segments = np.empty(most, np.int64), np.empty((3, most))
        count = _list_segments(self._fleet, self._ranges, self._chosen, variable, segments)
        start, end, slope = segments[:, :count]
        return Curves(variable[:count], start, end, slope, start)


@compiled
def _place(
    fleet: Fleet, ranges: Ranges, mw: Floats, units: Ints, output_mw: Floats, held: Bools
) -> None:
    for row, u in enumerate(units):
        for t in range(mw.shape[1]):
            edges = ranges.edges_mw[u, t]
            above = min(max(output_mw[row, t] - fleet.minimum_mw[u], edges[LOW]), edges[HIGH])
            if held[row, t]:
                edges[LOW] = edges[KNEE] = edges[HIGH] = above
            mw[u, t, 0], mw[u, t, 1] = min(above, edges[KNEE]), max(above, edges[KNEE])


@compiled
def _watch_ramps(fleet: Fleet, ranges: Ranges, mw: Floats, watched: Bools, share: float) -> bool:
    """Watch each ramp of which more than this share is used, and those that it may spread to."""
    periods, any_new = mw.shape[1], False
    for u in range(len(mw)):
        on, edges = ranges.on[u], ranges.edges_mw[u]
        if min(fleet.ramp_up_mw[u], fleet.ramp_down_mw[u]) >= fleet.range_mw[u]:
            continue
        for t in range(1, periods):
            rise = _output(mw, ranges, u, t) - _output(mw, ranges, u, t - 1)
            limit = fleet.ramp_up_mw[u] if rise > 0 else fleet.ramp_down_mw[u]
            if abs(rise) <= share * limit + _ROUNDING_MW or not _can_bind(fleet, u, on, edges, t):
                continue
            reach = int(min(abs(rise) / (limit + _ROUNDING_MW), periods)) + 1
            for near in range(max(t - reach, 1), min(t + reach + 1, periods)):
                if not watched[u, near] and _can_bind(fleet, u, on, edges, near):
                    watched[u, near] = any_new = True
    return any_new


@helper
def _can_bind(fleet: Fleet, u: int, on: Bools, edges: Floats, t: int) -> bool:
    rise = edges[t, HIGH] - edges[t - 1, LOW] - fleet.ramp_up_mw[u]
    fall = edges[t - 1, HIGH] - edges[t, LOW] - fleet.ramp_down_mw[u]
    return bool(on[t - 1] and on[t] and max(rise, fall) > _ROUNDING_MW)


@compiled
def _choose(
    fleet: Fleet, ranges: Ranges, parts: _Parts, ramps: _Ramps, prices: Prices, near: float
) -> float:
    periods, most = len(prices.reserve), 0.0
    for u in range(len(parts.mw)):
        curve, energy = fleet.curve[u], prices.energy[fleet.bus[u]]
        for t in range(periods):
            is_ramped = ramps.watched[u, t] or ramps.watched[u, t + 1]
            for part in range(2):
                low, high = ranges.edges_mw[u, t, part], ranges.edges_mw[u, t, part + 1]
                if not (low < high or is_ramped or parts.chosen[u, t, part]):
                    continue
                price = energy[t] - prices.reserve[t] + ramps.dual[u, t] - ramps.dual[u, t + 1]
                if part == 0 and t + 1 < periods:
                    price += prices.reserve[t + 1]
                parts.price[u, t, part] = price
                if not parts.chosen[u, t, part]:
                    mw, factor = parts.mw[u, t, part], fleet.cost_factor[u, t]
                    gain = _gain(curve, factor, price, mw, low, high)
                    parts.chosen[u, t, part], most = is_ramped or gain > -near, max(most, gain)
    return most


@helper
def _gain(curve: Floats, factor: float, price: float, mw: float, low: float, high: float) -> float:
    """Return what a MW more or less would save, whichever is better."""
    gain, step = -np.inf, _ROUNDING_MW / 100
    if mw + step < high:
        gain = price - factor * curve[_piece(curve, mw + step), _SLOPE]
    if mw - step > low:
        gain = max(gain, factor * curve[_piece(curve, mw - step), _SLOPE] - price)
    return gain


@compiled
def _list_segments(fleet: Fleet, ranges: Ranges, chosen: Ints, variable: Ints, out: Floats) -> int:
    """Fill in [(start, end, slope), segment], and count the segments."""
    periods, count = ranges.on.shape[1], 0
    for j, index in enumerate(chosen):
        u, t, part = index // 2 // periods, index // 2 % periods, index % 2
        curve, mw, high = (
            fleet.curve[u],
            ranges.edges_mw[u, t, part],
            ranges.edges_mw[u, t, part + 1],
        )
        for k in range(_piece(curve, mw), len(curve)):
            variable[count], out[0, count] = j, mw
            out[1, count] = mw = min(curve[k + 1, _MW], high)
            out[2, count] = fleet.cost_factor[u, t] * curve[k, _SLOPE]
            count += 1
            if mw >= high:
                break
    return count


@compiled
def _count_supply(fleet: Fleet, ranges: Ranges, mw: Floats, supply_mw: Floats) -> None:
    for u in range(len(mw)):
        before = fleet.initial_mw[u]
        for t in range(mw.shape[1]):
            if ranges.on[u, t]:
                output = _output(mw, ranges, u, t)
                supply_mw[fleet.bus[u], t] += fleet.minimum_mw[u] + output
                supply_mw[-1, t] += min(ranges.cap_mw[u, t], before + fleet.ramp_up_mw[u]) - output
            before = mw[u, t, 0]


@compiled
def _read_schedules(fleet: Fleet, ranges: Ranges, mw: Floats, out: Schedules) -> None:
    for row, u in enumerate(out.unit):
        curve, before = fleet.curve[u], fleet.initial_mw[u]
        for t in range(mw.shape[1]):
            output = _output(mw, ranges, u, t)
            if ranges.on[u, t]:
                reach, k = before + fleet.ramp_up_mw[u], _piece(curve, output)
                out.output_mw[row, t] = fleet.minimum_mw[u] + output
                out.reserve_mw[row, t] = max(min(ranges.cap_mw[u, t], reach) - output, 0.0)
                cost = curve[k, _COST] + curve[k, _SLOPE] * (output - curve[k, _MW])
                out.cost[row] += fleet.cost_factor[u, t] * cost
            before = output


@compiled
def _check_ramps(fleet: Fleet, ranges: Ranges, mw: Floats, units: Ints, kept: Bools) -> None:
    for row, u in enumerate(units):
        up, down = fleet.ramp_up_mw[u], fleet.ramp_down_mw[u]
        for t in range(1, mw.shape[1] if min(up, down) < fleet.range_mw[u] else 0):
            rise = _output(mw, ranges, u, t) - _output(mw, ranges, u, t - 1)
            kept[row] &= not ranges.on[u, t] or max(rise - up, -rise - down) <= _ROUNDING_MW / 100


@helper
def _output(mw: Floats, ranges: Ranges, u: int, t: int) -> float:
    output: float = mw[u, t, 0] + (mw[u, t, 1] - ranges.edges_mw[u, t, KNEE])
    return output


@helper
def _piece(curve: Floats, mw: float) -> int:
    k = 0
    while curve[k + 1, _MW] <= mw:
        k += 1
    return k
