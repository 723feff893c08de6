"""Convex piecewise linear costs, one for each variable of a programme."""

from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np
from numpy.typing import ArrayLike

from tieline.common.arrays import Bools, Floats, Ints
from tieline.solvers.columns.compiled import compiled
from tieline.solvers.columns.groups import begins_group


@dataclass(frozen=True)
class Curves:
    """Segments in order of variable, then of slope. Each variable has one at least, all finite."""

    variable: Ints
    start: Floats
    end: Floats
    slope: Floats
    zero: Floats  # where the segment adds nothing to the cost
    constant: float = 0.0

    @staticmethod
    def linear(lower: Floats, upper: Floats, slope: Floats | None = None) -> "Curves":
        """Return a single segment for each variable."""
        zeros = np.zeros(lower.size)
        slope = zeros if slope is None else slope
        return Curves(np.arange(lower.size), lower.ravel(), upper.ravel(), slope, zeros)

    @staticmethod
    def table(
        kinks: Floats, slopes: ArrayLike, lower: ArrayLike, upper: ArrayLike, zero_at: ArrayLike
    ) -> "Curves":
        """Return curves from [variable, kink] and [variable, segment], cut to their limits."""
        slope, points = np.empty((len(kinks), kinks.shape[1] + 1)), np.empty((3, len(kinks)))
        slope[:], points[0], points[1], points[2] = slopes, *map(np.ravel, (lower, upper, zero_at))
        variable, segments = np.empty(slope.size, np.int64), np.empty((4, slope.size))
        count, constant = _cut(np.array(kinks, float, order="C"), slope, points, variable, segments)
        start, end, slope, zero = segments[:, :count]
        return Curves(variable[:count], start, end, slope, zero, constant)

    @staticmethod
    def stack(*parts: "Curves") -> "Curves":
        """Number the variables of each part after those of the last."""
        offsets = np.cumsum([0, *(len(part) for part in parts[:-1])])
        return Curves(
            np.concatenate([p.variable + offset for p, offset in zip(parts, offsets, strict=True)]),
            np.concatenate([part.start for part in parts]),
            np.concatenate([part.end for part in parts]),
            np.concatenate([part.slope for part in parts]),
            np.concatenate([part.zero for part in parts]),
            sum(part.constant for part in parts),
        )

    def __len__(self) -> int:
        return int(self.variable[-1]) + 1 if len(self.variable) else 0

    @cached_property
    def first(self) -> Ints:
        """Each variable's first segment."""
        return np.flatnonzero(begins_group(self.variable))

    @cached_property
    def last(self) -> Ints:
        """Each variable's last segment."""
        return np.asarray(np.append(self.first, len(self.variable))[1:] - 1)

    def cost(self, values: Floats) -> float:
        return self.constant + _cost(
            self.variable, self.start, self.end, self.slope, self.zero, values
        )

    def within_limits(self, values: Floats) -> Floats:
        return values.clip(self.start[self.first], self.end[self.last])

    def best_response(self, prices: Floats) -> Floats:
        """Return the values that minimise cost less price times value."""
        values = self.start[self.first]
        _fill_profitable(self.variable, self.end, self.slope, prices, values)
        return values

    def merged(self) -> "Curves":
        """Join neighbours of one slope. Costs are then known only up to a constant."""
        kept = np.flatnonzero(begins_group(self.variable) | begins_group(self.slope))
        end = self.end[np.append(kept[1:], len(self.end)) - 1]
        return Curves(self.variable[kept], self.start[kept], end, self.slope[kept], end)

    def only(self, variables: Bools) -> "Curves":
        """Costs are then known only up to a constant."""
        kept = np.flatnonzero(variables[self.variable])
        variable = variables.cumsum()[self.variable[kept]] - 1
        return Curves(variable, self.start[kept], self.end[kept], self.slope[kept], self.zero[kept])

    def with_lines(self, variables: Ints, lower: Floats, upper: Floats, slope: Floats) -> "Curves":
        """Replace the curves of variables that have a single segment."""
        at, changed = self.first[variables], np.array([self.start, self.end, self.slope])
        changed[0, at], changed[1, at], changed[2, at] = lower, upper, slope
        return replace(self, start=changed[0], end=changed[1], slope=changed[2])

    def widened(self, variables: Ints, width: Floats, slope: Floats, below: Floats) -> "Curves":
        """Merge in segments, [variable, segment], of which a total width `below` lies under zero.

        This is infimal convolution: the variable becomes the cheapest sum of itself and another.
        Costs are then known only up to a constant.
        """
        added = np.zeros(len(self), np.int64)
        added[variables] = width.shape[1]
        row = np.zeros_like(added)
        row[variables] = np.arange(len(variables))
        variable = np.arange(len(self)).repeat(self.last + 1 - self.first + added)
        start, end, merged_slope = np.empty((3, len(variable)))
        old, new = (self.start, self.end, self.slope), (start, end, merged_slope)
        _merge(self.first, self.last, old, added, row, width, slope, below, new)
        return Curves(variable, start, end, merged_slope, start)


@compiled
def _cut(
    kinks: Floats, slope: Floats, points: Floats, variable: Ints, segments: Floats
) -> tuple[int, float]:
    """List the segments within the limits. Return their number, and the cost of the others."""
    count, constant = 0, 0.0
    for j in range(len(kinks)):
        low, high, right = points[0, j], points[1, j], -np.inf
        for k in range(slope.shape[1]):
            left, right = right, kinks[j, k] if k < kinks.shape[1] else np.inf
            start, end = min(max(left, low), high), min(max(right, low), high)
            zero = min(max(points[2, j], left), right)
            if start < end or left <= low < right:
                variable[count], segments[0, count], segments[1, count] = j, start, end
                segments[2, count], segments[3, count] = slope[j, k], zero
                count += 1
            else:
                constant += slope[j, k] * (min(max(low, left), right) - zero)
    return count, constant


@compiled
def _merge(
    first: Ints,
    last: Ints,
    old: tuple[Floats, Floats, Floats],
    added: Ints,
    row: Ints,
    width: Floats,
    slope: Floats,
    below: Floats,
    new: tuple[Floats, Floats, Floats],
) -> None:
    """Segments are (start, end, slope). Variable j gains `added[j]`, which are in `row[j]`."""
    at = 0
    for j in range(len(first)):
        s, k = first[j], 0
        end = old[0][s] - (below[row[j]] if added[j] else 0.0)
        while s <= last[j] or k < added[j]:
            # Rounding must leave no gap between two segments, or a simplex can cycle in it.
            new[0][at] = end
            if k < added[j] and (s > last[j] or slope[row[j], k] < old[2][s]):
                end, new[2][at] = end + width[row[j], k], slope[row[j], k]
                k += 1
            else:
                # The others stay exactly as they were: a tie may have to ramp at its very limit.
                end = end + old[1][s] - old[0][s] if added[j] else old[1][s]
                new[2][at] = old[2][s]
                s += 1
            new[1][at] = end
            at += 1


@compiled
def _cost(
    variable: Ints, start: Floats, end: Floats, slope: Floats, zero: Floats, values: Floats
) -> float:
    cost = 0.0
    for s, j in enumerate(variable):
        cost += slope[s] * (min(max(values[j], start[s]), end[s]) - zero[s])
    return cost


@compiled
def _fill_profitable(
    variable: Ints, end: Floats, slope: Floats, prices: Floats, values: Floats
) -> None:
    for s, j in enumerate(variable):
        if slope[s] < prices[j]:
            values[j] = end[s]
