"""The restricted master: the cheapest mixture of the schedules found so far."""

import numpy as np
from scipy import sparse

from tieline.arrays import Bools, Floats, Ints
from tieline.solvers.columns.coupling import Coupling
from tieline.solvers.columns.curves import Curves
from tieline.solvers.columns.fleet import Fleet, Masks, Prices, Schedules, sum_by_group
from tieline.solvers.columns.separable import Separable, Simplex, Vertex

_IDLE_PASSES = 6  # after which a schedule leaves the programme, until it is its unit's best again
_ROUNDING_MW = 1e-9
_ROUNDING_WEIGHT = 1e-11


class Master:
    """A pool of schedules, and their `weights`, which sum to one for each unit."""

    def __init__(self, fleet: Fleet, coupling: Coupling, simplex: Simplex) -> None:
        self._fleet, self._coupling, self._simplex = fleet, coupling, simplex
        self._units = len(fleet.bus)
        table = np.zeros((0, coupling.periods))
        self.pool = Schedules(np.zeros(0, np.int64), table > 0, table, table, np.zeros(0))
        self.weights = np.zeros(0)
        self._basic = self._allowed = np.zeros(0, np.bool_)
        self._idle = np.zeros(0, np.int64)  # passes since it was last of use

    def restrict(self, masks: Masks) -> None:
        """Give no weight to schedules that break the masks. They stay, in case the masks widen."""
        self._allowed = self.pool.obey(masks)

    def add(self, schedules: Schedules) -> None:
        """Add schedules that obey the masks."""
        zeros = np.zeros(len(schedules.unit))
        self.pool = self.pool.join(schedules)
        self.weights = np.append(self.weights, zeros)
        self._basic = np.append(self._basic, zeros > 0)
        self._allowed = np.append(self._allowed, zeros == 0)
        self._idle = np.append(self._idle, zeros.astype(np.int64))

    def trim(self, size: int) -> None:
        """Keep the schedules in use and the `size` others that were of use most recently."""
        in_use = self._basic | (self.weights > 0)
        size += int(in_use.sum())
        if len(in_use) > size * 1.25:
            kept = np.sort(np.argsort(np.where(in_use, -1, self._idle), kind="stable")[:size])
            self.pool, self.weights = self.pool.take(kept), self.weights[kept]
            self._basic, self._allowed = self._basic[kept], self._allowed[kept]
            self._idle = self._idle[kept]

    def recall(self, prices: Prices) -> tuple[Floats, bool]:
        """Bring each unit's best known schedule into the programme.

        Return their values, and whether any had been left out.
        """
        values = np.where(self._allowed, self.pool.values(self._fleet, prices), np.inf)
        least, best = _least_by_unit(self.pool.unit, values, self._units)
        best = best[np.isfinite(least)]
        recalled = bool((self._idle[best] > _IDLE_PASSES).any())
        self._idle[best] = 0
        return least, recalled

    def solve(self, money_unit: float) -> None:
        """Find the best weights, and leave the rest of the answer in the coupling's vertex."""
        coupling, pool = self._coupling, self.pool
        keys = self._choose_keys()
        offered = self._basic | (self._allowed & (self._idle <= _IDLE_PASSES))
        has_choice = np.bincount(pool.unit[offered], minlength=self._units) > 1
        columns = np.flatnonzero(offered & has_choice[pool.unit])

        start, rows = coupling.vertex, len(coupling.vertex.duals)
        optimum = self._simplex.solve(
            self._programme(columns, keys, has_choice),
            np.append(start.basic, self._basic[columns]),
            np.append(start.duals, np.zeros(has_choice.sum())),
            money_unit,
        )
        values, weights = np.split(optimum.values, [len(start.values)])
        basic, self._basic[columns] = np.split(optimum.basic, [len(start.values)])
        coupling.vertex = Vertex(values, basic, coupling.admissible(optimum.duals[:rows]))
        self.weights[:] = 0
        self.weights[keys] = 1
        self.weights[columns] = np.where(weights > _ROUNDING_WEIGHT, weights, 0)
        self.weights *= self._allowed
        self.weights /= np.bincount(pool.unit, self.weights)[pool.unit]
        self._idle += 1
        self._idle[self._basic | (self.weights > 0)] = 0

    def cost(self) -> float:
        return float((self.weights * self.pool.cost).sum())

    def mixed(self, table: Floats | Bools, groups: Ints, count: int) -> Floats:
        """Return the weighted sum of one of the pool's tables, for each of `count` groups."""
        used = np.flatnonzero(self.weights)
        return sum_by_group(table[used] * self.weights[used, None], groups[used], count)

    def bus_output_mw(self) -> Floats:
        buses = len(self._coupling.problem.load_share)
        return self.mixed(self.pool.output_mw, self._fleet.bus[self.pool.unit], buses)

    def _choose_keys(self) -> Ints:
        """Return a basic schedule for each unit, the heaviest.

        Where a unit has only one, or none, its place in the basis can go to any other without
        changing a dual. It goes to the heaviest that is allowed, so that the others can retire.
        """
        unit = self.pool.unit
        is_mixed = (np.bincount(unit[self._basic], minlength=self._units) > 1)[unit]
        eligible = np.where(is_mixed, self._basic, self._allowed)
        rank = np.where(eligible, self._idle - self.weights, np.inf)
        _, keys = _least_by_unit(unit, rank, self._units)
        self._basic &= is_mixed
        self._basic[keys] = True
        return keys

    def _programme(self, columns: Ints, keys: Ints, has_choice: Bools) -> Separable:
        """Keys go to the right-hand side. A column is a schedule less its key, and so is sparse."""
        coupling, pool, bus = self._coupling, self.pool, self._fleet.bus
        buses = len(coupling.problem.load_share)
        base = coupling.programme(
            sum_by_group(pool.output_mw[keys], bus, buses), pool.reserve_mw[keys].sum(axis=0)
        )
        unit = pool.unit[columns]
        key = keys[unit]
        entries = coupling.unit_entries(
            bus[unit],
            pool.output_mw[columns] - pool.output_mw[key],
            pool.reserve_mw[columns] - pool.reserve_mw[key],
        )
        # The last entry of each column is in its unit's row, which sums the weights to one.
        entries = np.column_stack([entries, np.ones(len(columns))])
        column, place = np.nonzero(np.abs(entries) > _ROUNDING_MW)
        ends = np.searchsorted(column, np.arange(len(columns)), side="right")
        row = np.append(coupling.unit_rows, 0)[place]
        row[ends - 1] = len(base.rhs) + np.cumsum(has_choice)[unit] - 1

        left, rhs = base.matrix, np.append(base.rhs, np.ones(has_choice.sum()))
        matrix = sparse.csc_array(
            (
                np.append(left.data, entries[column, place]),
                np.append(left.indices, row).astype(np.int32),
                np.append(left.indptr, left.nnz + ends).astype(np.int32),
            ),
            shape=(len(rhs), left.shape[1] + len(columns)),
        )
        upper = self._allowed[columns].astype(np.float64)
        weights = Curves.linear(0 * upper, upper, pool.cost[columns] - pool.cost[key])
        slacks = np.append(base.slacks, left.shape[1] + np.searchsorted(columns, keys[has_choice]))
        return Separable(Curves.stack(base.curves, weights), matrix, rhs, slacks)


def _least_by_unit(unit: Ints, values: Floats, units: int) -> tuple[Floats, Ints]:
    """Return each unit's least value, and the index of a schedule that has it."""
    least, index = np.full(units, np.inf), np.zeros(units, np.int64)
    np.minimum.at(least, unit, values)
    winners = np.flatnonzero(values == least[unit])
    index[unit[winners]] = winners
    return least, index
