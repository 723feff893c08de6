"""The units' share of an iteration. Each is taken through all of it while it is in the cache."""

from typing import NamedTuple, Self

import numpy as np

from tieline.common.arrays import Floats, Ints
from tieline.solvers.columns.compiled import compiled, helper
from tieline.solvers.columns.first_order.diagonals import Diagonals, Singles
from tieline.solvers.columns.sparse import Indices
from tieline.solvers.columns.unit_rows import UnitRows

_ENDLESS = 1e20


class Units(NamedTuple):
    """Their part of the programme."""

    first_variable: Ints  # [unit + 1]
    first_row: Ints
    matrix: Diagonals
    output: Diagonals  # [period, variable]
    reserve: Diagonals
    cost: Singles
    limits: Singles  # [(lower, upper), variable]
    row_limits: Singles

    @classmethod
    def of(cls, model: UnitRows) -> Self:
        first_variable, first_row, units = model.first_variable, model.first_row, len(model.on)

        def pieces(row: Ints, variable: Ints, value: Floats) -> Diagonals:
            unit = model.unit[variable]
            return Diagonals.of(units, unit, row, variable - first_variable[unit], value)

        entries, reserves = model.matrix.tocoo(), model.reserve.ravel()
        outputs = np.setdiff1d(np.flatnonzero(model.feed_mw), reserves, assume_unique=True)
        variables = entries.col.astype(np.int64)
        return cls(
            first_variable,
            first_row,
            matrix=pieces(entries.row - first_row[model.unit[variables]], variables, entries.data),
            output=pieces(model.period[outputs], outputs, model.feed_mw[outputs]),
            reserve=pieces(model.period[reserves], reserves, model.feed_mw[reserves]),
            cost=model.cost.astype(np.float32),
            limits=np.zeros((2, 0), np.float32),
            row_limits=model.row_limits.clip(-_ENDLESS, _ENDLESS).astype(np.float32),
        )

    def scratch(self) -> Singles:
        most = max(np.diff(self.first_variable).max(), np.diff(self.first_row).max())
        return np.zeros((2, most), np.float32)


class Walk(NamedTuple):
    """Where some variables or duals are, where they began, and how far a force moves them."""

    now: Singles
    anchor: Singles
    step: Singles


@compiled
def move_units(
    units: Units,
    awake: Ints,
    nodes: Ints,
    values: Walk,
    duals: Walk,
    prices: Singles,
    supply_mw: Singles,
    scratch: Singles,
    reach: np.float32,
    pull: np.float32,
) -> None:
    """Step, go `reach` times as far, and then a share `pull` of the way back to the anchor.

    `nodes` has each awake unit's row in the tables [node, period], and then that of the reserve.
    They get the supply of the reflected point, which is twice as far as the step.
    """
    reserve_price, reserve_mw = prices[nodes[-1]], supply_mw[nodes[-1]]
    force, level, matrix = scratch[0], scratch[1], units.matrix
    for index, u in enumerate(awake):
        j, i = np.uint64(units.first_variable[u]), np.uint64(units.first_row[u])
        variables = np.uint64(units.first_variable[u + 1]) - j
        rows = np.uint64(units.first_row[u + 1]) - i
        _find_margins(units, u, duals.now, prices[nodes[index]], reserve_price, force)
        for k in range(variables):
            now = values.now[j + k]
            aim = now + values.step[j + k] * force[k]
            change = min(max(aim, units.limits[0, j + k]), units.limits[1, j + k]) - now
            force[k], far = now + change + change, now + reach * change
            values.now[j + k] = far + pull * (values.anchor[j + k] - far)
        _add(units.output, u, units.output.row, units.output.column, force, supply_mw[nodes[index]])
        _add(units.reserve, u, units.reserve.row, units.reserve.column, force, reserve_mw)
        for k in range(rows):
            level[k] = 0
        _add(matrix, u, matrix.row, matrix.column, force, level)
        for k in range(rows):
            now, step = duals.now[i + k], duals.step[i + k]
            aim = now - step * level[k]
            low, high = step * units.row_limits[0, i + k], step * units.row_limits[1, i + k]
            far = now + reach * (aim + min(max(-aim, low), high) - now)
            duals.now[i + k] = far + pull * (duals.anchor[i + k] - far)


@compiled
def assess_units(
    units: Units,
    awake: Ints,
    sites: Ints,
    values: Singles,
    duals: Singles,
    prices: Singles,
    scratch: Singles,
    unpaid: Floats,
) -> float:
    """Return what their variables could still gain. Note what each one's broken rows are worth.

    `prices` is [site, period], and ends with those of the reserve.
    """
    margin, level, matrix, regret = scratch[0], scratch[1], units.matrix, 0.0
    for u in awake:
        j, i = units.first_variable[u], units.first_row[u]
        _find_margins(units, u, duals, prices[sites[u]], prices[-1], margin)
        for k in range(units.first_variable[u + 1] - j):
            regret += margin[k] * (units.limits[int(margin[k] >= 0), j + k] - values[j + k])
        level[:], unpaid[u] = 0, 0.0
        _add(matrix, u, matrix.row, matrix.column, values[j:], level)
        for k in range(units.first_row[u + 1] - i):
            limit = units.row_limits[int(duals[i + k] <= 0), i + k]
            if abs(limit) < _ENDLESS / 2:
                unpaid[u] -= duals[i + k] * (level[k] - limit)
    return regret


@helper
def _find_margins(
    units: Units, u: int, duals: Singles, energy: Singles, reserve: Singles, margin: Singles
) -> None:
    """What one more of each of a unit's variables would gain."""
    j, matrix = np.uint64(units.first_variable[u]), units.matrix
    for k in range(np.uint64(units.first_variable[u + 1]) - j):
        margin[k] = -units.cost[j + k]
    _add(matrix, u, matrix.column, matrix.row, duals[units.first_row[u] :], margin)
    _add(units.output, u, units.output.column, units.output.row, energy, margin)
    _add(units.reserve, u, units.reserve.column, units.reserve.row, reserve, margin)


@helper
def _add(
    pieces: Diagonals, u: int, row: Indices, column: Indices, vector: Singles, to: Singles
) -> None:
    """Add a product with one unit's matrix or, with rows for columns, with its transpose."""
    for piece in range(np.uint64(pieces.first[u]), np.uint64(pieces.first[u + 1])):
        i, j, factor = np.uint64(row[piece]), np.uint64(column[piece]), pieces.value[piece]
        for k in range(np.uint64(pieces.length[piece])):
            to[i + k] += factor * vector[j + k]
