"""A DC optimal power flow of a whole case, without minimum outputs, one period at a time.

It gives the units their initial state, and shows which emergency ratings no dispatch can keep. A
branch gets a row of shift factors once a dispatch overloads it, intact or after a loss.
"""

from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

import highspy
import numpy as np
from scipy.sparse import coo_array, csr_array, hstack

from tieline.common.arrays import Floats, Ints
from tieline.common.power_flow import PowerFlow, incidence
from tieline.generate.public.case import Branch, Case
from tieline.study import InputError

# What a MW of each costs, as a multiple of the dearest unit's price.
IMBALANCE_PRICE, OVERLOAD_PRICE, OVERLOAD_AFTER_LOSS_PRICE = 1000, 100, 1
BROKEN_MW = 1e-3
NEGLIGIBLE = 0.002  # of a branch's rating: a loss that can move no more onto it is not studied
_ROWS_AT_ONCE, _LOSSES_AT_ONCE = 40, 256


class Dispatch(NamedTuple):
    output_mw: Floats  # [generator]
    after_loss_mw: Floats  # [line]: the most that it carries after any loss


def outage_factors(buses: int, lines: Sequence[Branch], owners: Ints, *, joined: bool) -> coo_array:
    """Return [line, lost]: the share of a lost line's flow that moves to another of its areas'.

    `owners` has the areas at each line's two ends. Unless they are `joined`, ties keep their flows.
    """
    used = np.flatnonzero(joined | (owners[:, 0] == owners[:, 1]))
    ends, reactances = [(b.start, b.end) for b in lines], [b.reactance for b in lines]
    network = PowerFlow(buses, np.array(ends)[used], np.array(reactances)[used])
    rating_mw, owners = np.array([b.limit_mw for b in lines])[used], owners[used]
    entries = [(used[:0], used[:0], np.zeros(0))]
    for area in np.unique(owners):
        own = np.flatnonzero((owners == area).any(axis=1))
        for some in np.array_split(own, len(own) // _LOSSES_AT_ONCE + 1):
            lost, factors = network.outage_factors(some)
            factors = factors[own] * (own[:, None] != lost)
            counts = np.abs(factors) * rating_mw[lost] > NEGLIGIBLE * rating_mw[own, None]
            line, loss = np.nonzero(counts)
            entries.append((used[own[line]], used[lost[loss]], factors[line, loss]))
    line, lost, shares = map(np.concatenate, zip(*entries, strict=True))
    once = np.unique(line * len(lines) + lost, return_index=True)[1]  # a tie has two owners
    return coo_array((shares[once], (line[once], lost[once])), (len(lines), len(lines)))


class OptimalPowerFlow:
    """Its columns are the generators, wind farms and HVDC links, and then what rows miss."""

    def __init__(self, case: Case, farm_buses: Ints, outages: coo_array | None = None) -> None:
        buses, units, lines = len(case.numbers), case.generators, case.lines
        links = [branch for branch in case.branches if not branch.reactance]
        ends = [(line.start, line.end) for line in lines]
        reactances = np.array([line.reactance for line in lines], float)
        try:
            self._network = PowerFlow(buses, ends, reactances)
        except RuntimeError:
            raise InputError("", "CASE", "has no DC power flow: its reactances cancel") from None
        self._flow_per_angle = csr_array(incidence(buses, ends) / reactances[:, None])
        shifts = np.radians([line.shift_degrees for line in lines])
        self._shifts_mw = ((case.base_mva or 0) * shifts / reactances)[:, None]
        self._limits_mw = np.array([[-b.reverse_limit_mw, b.limit_mw] for b in lines]).reshape(
            -1, 2
        )
        self._emergency_mw = np.array([line.emergency_limit_mw for line in lines])
        self._outages = coo_array((len(lines), len(lines))) if outages is None else outages

        at = [unit.bus for unit in units] + farm_buses.tolist()
        supply = csr_array((np.ones(len(at)), (at, np.arange(len(at)))), (buses, len(at)))
        carried = -incidence(buses, [(link.start, link.end) for link in links]).T
        self._injected = csr_array(hstack([supply, carried]))  # [bus, column]
        self._units, self._farms = len(units), np.arange(len(units), len(at), dtype=np.int32)

        prices = np.array([unit.cost[-1] / unit.output_mw[-1] for unit in units])
        self._dearest = float(np.abs(prices).max(initial=1))
        self._highs: Any = highspy.Highs()  # type: ignore[no-untyped-call]
        self._highs.silent()
        low = [0.0] * len(at) + [-link.reverse_limit_mw for link in links]
        high = [unit.output_mw[-1] for unit in units] + [0.0] * len(farm_buses)
        self._highs.addVars(len(low), np.array(low), np.array(high + [b.limit_mw for b in links]))
        self._highs.changeColsCost(len(units), np.arange(len(units), dtype=np.int32), prices)
        self._islands = int(self._network.island.max()) + 1
        for island in range(self._islands):
            self._add_row(1.0 * (self._network.island == island), IMBALANCE_PRICE)
        self._watched: dict[tuple[int, int], float] = {}  # the share, by line and lost line

    def solve(self, load_mw: Floats, wind_mw: Floats) -> Dispatch:
        """For each bus's load, and what each farm could give."""
        self._highs.changeColsBounds(len(wind_mw), self._farms, 0 * wind_mw, wind_mw)
        unserved_mw = self._flows_mw(-load_mw)
        while True:
            self._set_sides(np.bincount(self._network.island, load_mw).astype(float), unserved_mw)
            self._highs.run()
            mw = np.array(self._highs.getSolution().col_value[: self._injected.shape[1]])
            flows_mw = self._flows_mw(self._injected @ mw - load_mw)
            line, lost = self._outages.coords
            after_mw = np.abs(flows_mw[line] + self._outages.data * flows_mw[lost])
            highest_mw = np.abs(flows_mw)
            np.maximum.at(highest_mw, line, after_mw)
            if not self._watch(self._broken(flows_mw, after_mw, highest_mw)):
                return Dispatch(mw[: self._units], highest_mw)

    def _flows_mw(self, injections_mw: Floats) -> Floats:
        pushed_mw = injections_mw[:, None] + self._network.pushed_mw(self._shifts_mw)
        return np.ravel(self._network.flows_mw(pushed_mw) - self._shifts_mw)

    def _broken(
        self, flows_mw: Floats, after_mw: Floats, highest_mw: Floats
    ) -> Iterator[tuple[int, int, float]]:
        """Yield a line, a lost line and its share, the worst first. A line stands for no loss."""
        excess_mw = np.abs(flows_mw - np.clip(flows_mw, *self._limits_mw.T))
        for each in np.argsort(-excess_mw)[: (excess_mw > BROKEN_MW).sum()].tolist():
            yield each, each, 0.0
        line, lost = self._outages.coords
        excess_mw = (after_mw - self._emergency_mw[line]) * (after_mw == highest_mw[line])
        pairs = np.flatnonzero(excess_mw > BROKEN_MW)
        for pair in pairs[np.argsort(-excess_mw[pairs])]:
            yield int(line[pair]), int(lost[pair]), self._outages.data[pair]

    def _watch(self, broken: Iterator[tuple[int, int, float]]) -> bool:
        new = [row for row in broken if row[:2] not in self._watched][:_ROWS_AT_ONCE]
        for line, lost, share in new:
            self._watched[line, lost] = share
            own, other = self._flow_per_angle[[line, lost]].toarray()
            factors = self._network.angles((own + share * other)[:, None])[:, 0]
            self._add_row(factors, OVERLOAD_PRICE if line == lost else OVERLOAD_AFTER_LOSS_PRICE)
        return bool(new)

    def _add_row(self, by_bus: Floats, price: float) -> None:
        """A row that may be missed either way, at that price."""
        highs, factors = self._highs, by_bus @ self._injected
        columns, row = np.flatnonzero(np.abs(factors) > 1e-7).astype(np.int32), highs.getNumRow()
        highs.addRow(0, 0, len(columns), columns, factors[columns])
        for sign in (1.0, -1.0):
            place = np.array([row], np.int32)
            highs.addCol(price * self._dearest, 0, np.inf, 1, place, np.array([sign]))

    def _set_sides(self, demand_mw: Floats, unserved_mw: Floats) -> None:
        sides = [(mw, mw) for mw in demand_mw]
        for (line, lost), share in self._watched.items():
            after_loss_mw = self._emergency_mw[line] * np.array([-1, 1])
            limits_mw = self._limits_mw[line] if line == lost else after_loss_mw
            sides.append(tuple(limits_mw - unserved_mw[line] - share * unserved_mw[lost]))
        low, high = np.transpose(sides)
        self._highs.changeRowsBounds(len(sides), np.arange(len(sides), dtype=np.int32), low, high)
