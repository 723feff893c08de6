"""Priced overloads and contingencies, in a programme that has the branches' flows as variables."""

import numpy as np
from scipy.sparse import csr_array

from tieline.common.arrays import Floats, Ints
from tieline.solvers.builder import Builder, LazyRows
from tieline.solvers.line_limits import LineLimits, LineRows, intact_limits_mw
from tieline.solvers.problem import AreaProblem

_LINES_AT_ONCE = 10  # in each period


def add_overloads(builder: Builder, problem: AreaProblem, flows: Ints, total: Ints) -> Ints:
    """Let the flows pass their limits by variables [branch, period], which sum to `total`."""
    overloads = builder.variables(flows.shape)
    for sign in (1, -1):
        rows = builder.rows(flows.shape, upper=intact_limits_mw(problem))
        builder.add(rows, flows, sign)
        builder.add(rows, overloads, -1)
    sums = builder.rows(problem.periods, 0, 0)
    builder.add(sums, overloads)
    builder.add(sums, total, -1)
    return overloads


class Contingencies:
    """Gives one programme the emergency limits that its solutions break."""

    def __init__(self, problem: AreaProblem, flows: Ints, overloads: Ints | None) -> None:
        self._limits, self._flows, self._overloads = LineLimits(problem), flows, overloads
        self._known = LineRows.none()

    def __call__(self, values: Floats) -> LazyRows:
        flows, overloads = self._flows, self._overloads
        margins_mw = 0 if overloads is None else -values[overloads]
        rows = self._limits.broken(values[flows], self._known, _LINES_AT_ONCE, margins_mw)
        self._known, count = self._known.then(rows), len(rows.line)
        variables = [flows[rows.line, rows.period], flows[rows.lost, rows.period]]
        factors = [1.0 * rows.sign, rows.sign * rows.share]
        if overloads is not None:
            variables.append(overloads[rows.line, rows.period])
            factors.append(-np.ones(count))
        places = np.tile(np.arange(count), len(factors)), np.concatenate(variables)
        return csr_array((np.concatenate(factors), places), (count, len(values))), rows.limit_mw
