"""Finding a store whose level the published plans do not give. See journal/bugs/w55-lost-level.md.

A plan has zeros for whatever its model lacked. That is the truth for a unit's output or commitment,
but a store that is added, comes back or is renamed would be taken for empty. Only the operator can
say which is which, so without that word whatever could be a store counts as one.
"""

from dataclasses import dataclass

import numpy as np

from tieline.adapter.model_file.lost_level import Past
from tieline.adapter.model_file.shape import Shape
from tieline.area.validator.findings import TOLERANCE_MW
from tieline.common.arrays import Bools, Floats, Ints
from tieline.common.solver_interface import HISTORY

LACKED = f"{HISTORY}lacked/"  # begins a series that is 1 where the model lacked the one so named


@dataclass(frozen=True)
class Unfollowed:
    """The past variables that no plan has followed. The arrays are by variable."""

    past: Past
    lacked: Bools  # Earlier plans have the variable's series, but its own period's model lacked it.

    def carried(self, among: Bools) -> int | None:
        """One of these on which the open periods depend."""
        return _first(among & self._in(self.past.is_open) & (self.lacked | self.past.unplanned))

    def suspect(self) -> int | None:
        """One that is carried as a level is, unless the model's past equations show it to be zero.

        A level shares its row with what fills or drains it. A unit's plain ramp has no such term.
        """
        past = self.past
        if (level := past.lost_level()) is not None:
            return level
        is_amount = np.ones(len(past.series), bool)
        is_amount[past.matrix.integers] = False
        entries, count = past.sizes.tocoo(), len(past.is_open)
        rows, series = (
            entries.row[is_amount[entries.col]],
            past.series[entries.col[is_amount[entries.col]]],
        )
        first, last = np.full(count, np.inf), np.full(count, -np.inf)
        np.minimum.at(first, rows, series)
        np.maximum.at(last, rows, series)
        mixed = past.is_open & (first < last)
        new = past.unplanned & self._in(mixed & ~past.is_equation)
        return _first(is_amount & (new | self.lacked & self._in(mixed)))

    def _in(self, rows: Bools) -> Bools:
        """The past variables of these rows."""
        return np.asarray(self.past.is_past & (self.past.sizes.T @ rows > 0))


def vanished(shape: Shape, levels: Ints, values: Floats) -> Bools:
    """In a plan that was stored without marks, the levels from one on at which all of a store's
    energy was gone, although its flows had not taken it."""
    filled = np.flatnonzero(abs(values[levels]) > TOLERANCE_MW)
    if filled.size and (since := filled[-1] + 1) < len(levels):
        for row in shape.balances(levels[since - 1], levels[since]):
            left = sum(x * values[v] for v, x in shape.terms(row).items())
            if left / shape.terms(row)[levels[since]] < -TOLERANCE_MW:
                return np.asarray(np.arange(len(levels)) >= since)
    return np.zeros(len(levels), bool)


def _first(variables: Bools) -> int | None:
    return next(iter(np.flatnonzero(variables).tolist()), None)
