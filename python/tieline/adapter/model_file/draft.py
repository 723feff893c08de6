"""A model while its file is being read.

HiGHS's readers pass over much that they do not understand, often without a warning, and the check
of a plan would share the mistake. So ours read a statement in its one meaning, or reject its line.
"""

from dataclasses import dataclass, field
from math import inf

import numpy as np
from scipy import sparse

from tieline.adapter.matrix import Matrix

NUMBER = r"(?:\d+\.?\d*|\.\d+)(?:[eE][-+]?\d+)?"
INFINITIES = ("inf", "infinity")
NOT_LINEAR = "quadratic terms, semi-continuous variables and special ordered sets are not supported"
# These are HiGHS's limits. Other writers spell infinity as 1e20, 1e30 or 1e100.
_INFINITE, _LARGEST_COEFFICIENT = 1e20, 1e15


class LineError(Exception):
    """What is wrong with a model's file, and in which line."""

    def __init__(self, line: int, reason: str) -> None:
        super().__init__(f"line {line}: {reason}")


@dataclass
class Draft:
    """Every method that can fail is told the line that it is for."""

    maximise: bool = False
    constant: float = 0.0  # of the objective
    variables: dict[str, int] = field(default_factory=dict)
    rows: list[str] = field(default_factory=list)
    integers: set[int] = field(default_factory=set)
    binaries: set[int] = field(default_factory=set)
    _costs: dict[int, float] = field(default_factory=dict)
    _entries: tuple[list[float], list[int], list[int]] = field(default_factory=lambda: ([], [], []))
    _row_limits: list[tuple[float, float]] = field(default_factory=list)
    _lower: dict[int, float] = field(default_factory=dict)
    _upper: dict[int, float] = field(default_factory=dict)
    _bound_lines: dict[int, int] = field(default_factory=dict)

    def variable(self, name: str) -> int:
        return self.variables.setdefault(name, len(self.variables))

    def row(self, name: str) -> int:
        self.rows.append(name)
        self._row_limits.append((-inf, inf))
        return len(self.rows) - 1

    def add(self, line: int, row: int | None, variable: int, coefficient: float) -> None:
        """Add a term to a row, or else to the objective."""
        if not abs(coefficient) < _LARGEST_COEFFICIENT:
            raise LineError(line, f"the coefficient {coefficient:g} is too large")
        if row is None:
            self._costs[variable] = self._costs.get(variable, 0) + coefficient
        else:
            values, rows, variables = self._entries
            values.append(coefficient)
            rows.append(row)
            variables.append(variable)

    def add_constant(self, line: int, constant: float) -> None:
        if not abs(constant) < _INFINITE:
            raise LineError(line, f"the objective's constant {constant:g} is too large")
        self.constant += constant

    def limit(self, line: int, row: int, lower: float, upper: float) -> None:
        lower, upper = _or_infinite(lower), _or_infinite(upper)
        if not _has_room(lower, upper):
            raise LineError(line, f"nothing lies within the limits of {self.rows[row]}")
        self._row_limits[row] = lower, upper

    def bound(self, line: int, name: str, lower: float | None, upper: float | None) -> None:
        """Whether a second bound replaces the first or adds to it matters only if it is wider."""
        variable = self.variable(name)
        self._bound_lines[variable] = line
        for bounds, value, sign in (self._lower, lower, -1), (self._upper, upper, 1):
            if value is not None:
                if sign * _or_infinite(value) > sign * bounds.get(variable, sign * inf):
                    raise LineError(line, f"{name} already has a narrower bound")
                bounds[variable] = _or_infinite(value)

    def is_bounded(self, variable: int) -> bool:
        return variable in self._bound_lines or variable in self.binaries

    def matrix(self) -> Matrix:
        count, (values, rows, variables) = len(self.variables), self._entries
        lower, upper = np.array([self._range(*pair) for pair in self.variables.items()]).T
        costs = np.array([self._costs.get(variable, 0.0) for variable in range(count)])
        row_lower, row_upper = np.reshape(self._row_limits, (-1, 2)).T
        entries = sparse.csr_array((values, (rows, variables)), (len(self.rows), count), float)
        entries.eliminate_zeros()
        return Matrix(
            costs=-costs if self.maximise else costs,
            lower=lower,
            upper=upper,
            rows=entries,
            row_lower=row_lower,
            row_upper=row_upper,
            integers=np.array(sorted(self.integers | self.binaries), dtype=np.int64),
        )

    def _range(self, name: str, variable: int) -> tuple[float, float]:
        lower, upper = self._lower.get(variable, 0.0), self._upper.get(variable, inf)
        line = self._bound_lines.get(variable, 0)
        if variable in self.binaries:
            if -inf < lower < 0 or 1 < upper < inf:
                raise LineError(line, f"{name} is binary, but has a bound beyond 0 and 1")
            lower, upper = max(lower, 0), min(upper, 1)
        if not _has_room(lower, upper):
            raise LineError(line, f"{name} must be at least {lower:g} and at most {upper:g}")
        return lower, upper


def _or_infinite(value: float) -> float:
    return value * inf if abs(value) >= _INFINITE else value


def _has_room(lower: float, upper: float) -> bool:
    return lower <= upper and lower < inf and upper > -inf
