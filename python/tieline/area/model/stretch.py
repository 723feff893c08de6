"""The pieces in which a commitment is decided."""

from collections.abc import Iterator
from dataclasses import dataclass
from itertools import pairwise

import numpy as np

from tieline.common.arrays import Bools, Floats

NOISE = 1e-6  # fractions that differ by less are the same


@dataclass(frozen=True)
class Stretch:
    """Consecutive periods in which one unit is on by the same fraction."""

    unit: int
    start: int
    stop: int
    fraction: float

    @property
    def periods(self) -> slice:
        return slice(self.start, self.stop)

    @property
    def doubt(self) -> float:
        """How many periods' worth of the unit rounding would add or remove."""
        return (self.stop - self.start) * min(self.fraction, 1 - self.fraction)


def fractional(on: Floats) -> Bools:
    return np.minimum(on, 1 - on) > NOISE


def stretches(on: Floats, chosen: Bools) -> Iterator[Stretch]:
    """Cut the chosen entries of a [unit, period] table into stretches."""
    for unit in np.flatnonzero(chosen.any(axis=1)):
        row = np.where(chosen[unit], on[unit], -2)  # unlike any fraction, or change in one
        edges = np.flatnonzero(np.abs(np.diff(row)) > NOISE) + 1
        for start, stop in pairwise([0, *edges, len(row)]):
            if chosen[unit, start]:
                yield Stretch(int(unit), int(start), int(stop), float(row[start]))


def windows(chosen: Bools) -> Iterator[slice]:
    """The runs of consecutive chosen periods."""
    return (stretch.periods for stretch in stretches(np.ones((1, len(chosen))), chosen[None]))
