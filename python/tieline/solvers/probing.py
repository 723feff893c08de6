"""Remembering where a solver's last few solves ended, so that undoing a probe is free."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Generic, Protocol, Self, TypeVar

import numpy as np

from tieline.solvers.relaxation import FREE, Fixings, Terms

_REMEMBERED_SOLVES = 3


class _Twinned(Protocol):
    def twin(self) -> Self: ...


_Solver = TypeVar("_Solver", bound=_Twinned)


class Probing(Generic[_Solver]):
    """Twins of one solver, each as a solve under the latest terms left it."""

    def __init__(self, solver: _Solver) -> None:
        self.latest = solver
        self._terms: Terms | None = None
        self._ends: list[tuple[Fixings, _Solver]] = []

    @contextmanager
    def nearest(self, terms: Terms, fixings: Fixings) -> Iterator[_Solver]:
        """Lend the one with the fewest fixings to undo, for a solve. To add one costs little."""
        ends = sorted(self._ends, key=lambda end: _to_undo(end[0], fixings))
        kept = ends[: _REMEMBERED_SOLVES - 1] if terms is self._terms else []
        solver = ends[0][1] if ends else self.latest
        solver = solver.twin() if kept else solver
        yield solver
        self.latest, self._terms, self._ends = solver, terms, [(fixings.copy(), solver), *kept]


def _to_undo(old: Fixings, new: Fixings) -> int:
    return int(np.count_nonzero((old != new) & (old != FREE)))
