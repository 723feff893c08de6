"""The variables that must be integral in a plan, and how fixings bound them."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Self

import numpy as np

from tieline.common.arrays import Bools, Ints
from tieline.solvers.program import InfeasibleError, Program
from tieline.solvers.relaxation import FREE, OFF, ON, Fixings


@dataclass(frozen=True)
class Switching:
    """Tables are [unit, period]."""

    on: Ints
    starts: Ints
    stops: Ints
    must_be_on: Bools
    must_be_off: Bools

    @classmethod
    def stack(cls, parts: Sequence[Self]) -> Self:
        """Put the units of one part below those of another."""
        return cls(
            on=np.vstack([part.on for part in parts]),
            starts=np.vstack([part.starts for part in parts]),
            stops=np.vstack([part.stops for part in parts]),
            must_be_on=np.vstack([part.must_be_on for part in parts]),
            must_be_off=np.vstack([part.must_be_off for part in parts]),
        )

    def nothing_fixed(self) -> Fixings:
        """Return fixings that leave every unit free."""
        return np.full(self.on.shape, FREE, np.int8)

    def fix(self, program: Program, fixings: Fixings) -> None:
        """Replace the fixings in `program`, or raise InfeasibleError."""
        must_be_on = self.must_be_on | (fixings == ON)
        must_be_off = self.must_be_off | (fixings == OFF)
        if (must_be_on & must_be_off).any():
            raise InfeasibleError
        program.set_bounds(self.on, must_be_on, ~must_be_off)
