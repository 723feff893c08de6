"""What an area remembers of a run between two solver calls.

The gateway stores it, so that any worker can take the next call. It never leaves the area.
"""

import io
from dataclasses import dataclass, fields
from typing import Self

import numpy as np

from tieline.area.paperwork import paperwork
from tieline.area.problem import AreaProblem
from tieline.arrays import Bools, Floats
from tieline.solvers.relaxation import FREE, Fixings


@dataclass(frozen=True)
class State:
    """All of it can be recomputed."""

    fixings: Fixings  # the decisions taken so far; the other units follow the prices
    on: Bools  # the latest whole commitment
    cost: float  # of the latest answer, shortfall included
    exports_mw: Floats  # of the latest answer
    bound: float  # proven, on cost + sum(bound_multipliers * exports)
    bound_multipliers: Floats

    @classmethod
    def fresh(cls, problem: AreaProblem) -> Self:
        by_unit = len(problem.units), problem.periods
        by_tie = len(problem.ties), problem.periods
        return cls(
            fixings=np.full(by_unit, FREE, np.int8),
            on=np.zeros(by_unit, bool),
            cost=np.inf,
            exports_mw=np.zeros(by_tie),
            bound=-np.inf,
            bound_multipliers=np.zeros(by_tie),
        )

    @classmethod
    @paperwork
    def from_bytes(cls, data: bytes) -> Self:
        with np.load(io.BytesIO(data)) as arrays:
            return cls(**{field.name: arrays[field.name][()] for field in fields(cls)})

    @paperwork
    def to_bytes(self) -> bytes:
        buffer = io.BytesIO()
        np.savez_compressed(buffer, **vars(self))
        return buffer.getvalue()

    def residual(self) -> float:
        """How far the latest answer is from the area's best one at the bound's multipliers."""
        return self.cost + float(np.vdot(self.bound_multipliers, self.exports_mw)) - self.bound
