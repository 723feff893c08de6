"""What an area remembers of a run between two solver calls.

The gateway stores it, so that any worker can take the next call. It never leaves the area.
"""

import io
import math
import zlib
from dataclasses import dataclass, fields
from functools import lru_cache
from typing import Any, Self

import numpy as np
from numpy.lib import format as npy
from numpy.typing import NDArray

from tieline.area.model.overhead import overhead
from tieline.common.arrays import Bools, Floats
from tieline.common.engine_error import EngineError
from tieline.solvers.relaxation import FREE, Fixings

NO_PLAN = np.zeros(0, np.uint8)
NO_PRICES = np.zeros((0, 0))


@dataclass(frozen=True)
class State:
    """All of it can be recomputed."""

    fixings: Fixings  # the decisions taken so far; the other units follow the prices
    on: Bools  # the latest integral unit commitment
    cost: float  # of the latest answer, shortfall included
    exports_mw: Floats  # of the latest answer
    bound: float  # proven, on cost + sum(bound_multipliers * exports)
    bound_multipliers: Floats
    confirmed_residual: float  # of the latest plan that was confirmed
    # The JSON of the latest valid plan, or NO_PLAN. An engine's appraisal needs it.
    plan: NDArray[np.uint8]
    # The latest valid plan's exports, and the end prices that were stated with it, or NO_PRICES.
    planned_mw: Floats
    end_prices: Floats

    @classmethod
    def blank(cls, units: int, ties: int, periods: int) -> Self:
        by_unit, by_tie = (units, periods), (ties, periods)
        return cls(
            fixings=np.full(by_unit, FREE, np.int8),
            on=np.zeros(by_unit, bool),
            cost=np.inf,
            exports_mw=np.zeros(by_tie),
            bound=-np.inf,
            bound_multipliers=np.zeros(by_tie),
            confirmed_residual=np.nan,
            plan=NO_PLAN,
            planned_mw=np.zeros(by_tie),
            end_prices=NO_PRICES,
        )

    @classmethod
    @overhead
    def from_bytes(cls, data: bytes) -> Self:
        buffer = io.BytesIO(zlib.decompress(data))
        return cls(*(_read_npy(buffer) for _ in fields(cls)))

    def or_from(self, data: bytes) -> Self:
        """The state that a job continues from, if it has one, in place of this blank one."""
        state = self.from_bytes(data) if data else self
        fits = state.on.shape == self.on.shape or not self.on.size  # An engine decides them all.
        if not fits or state.planned_mw.shape != self.planned_mw.shape:
            raise EngineError("the coordinator sent a task that continues from another brief's")
        return state

    @overhead
    def to_bytes(self) -> bytes:
        """One .npy after another. A zip archive of them takes three times as long."""
        arrays = [np.asarray(getattr(self, field.name)) for field in fields(self)]
        parts = (_header(array.dtype, array.shape) + array.tobytes() for array in arrays)
        return zlib.compress(b"".join(parts), level=1)

    def value(self) -> float:
        """The latest answer's cost, less what its exports earn at the bound's multipliers."""
        return self.cost + float(np.vdot(self.bound_multipliers, self.exports_mw))

    def residual(self) -> float:
        """How far the latest answer is from the area's best one at the bound's multipliers."""
        return self.value() - self.bound

    def guesses_bound(self) -> bool:
        return False

    def with_estimate(self, multipliers: Floats, value: float) -> Self:
        """Let the better of some plan's value and the latest answer's stand for the bound."""
        raise EngineError("the coordinator asked for an estimate, and this area proves its bound")


def _read_npy(buffer: io.BytesIO) -> Any:
    """Like np.load, which spends nearly all its time on headers that are the same in every call."""
    npy.read_magic(buffer)
    length = buffer.read(2)
    shape, is_fortran, dtype = _layout(length + buffer.read(int.from_bytes(length, "little")))
    flat = np.frombuffer(buffer.read(math.prod(shape) * dtype.itemsize), dtype)
    return flat.reshape(shape, order="F" if is_fortran else "C").copy()[()]


@lru_cache
def _layout(header: bytes) -> tuple[tuple[int, ...], bool, np.dtype[Any]]:
    return npy.read_array_header_1_0(io.BytesIO(header))


@lru_cache
def _header(dtype: np.dtype[Any], shape: tuple[int, ...]) -> bytes:
    buffer = io.BytesIO()
    npy.write_array_header_1_0(buffer, {"descr": dtype.str, "fortran_order": False, "shape": shape})
    return buffer.getvalue()
