"""An area in another format, which the built-in model can nevertheless express."""

from collections.abc import Mapping, Sequence
from typing import Protocol, runtime_checkable

from tieline.common.arrays import Floats
from tieline.solvers.problem import AreaProblem, TieEnd
from tieline.solvers.relaxation import Solution


class UntranslatableError(Exception):
    """The text names what the built-in model cannot express."""


class Translation(Protocol):
    """Its problem has the same plans at the same costs, and a unit for each decision, in order."""

    @property
    def buses(self) -> Mapping[str, int]:
        """The problem's number for each bus."""
        ...

    @property
    def lines(self) -> Sequence[str]:
        """The series of each line's flow, in the problem's order."""
        ...

    def problem(self, ties: Sequence[TieEnd]) -> AreaProblem:
        """Return it with these ties, put at their buses."""
        ...

    def series(self, ties: Sequence[TieEnd], solution: Solution) -> dict[str, Floats]:
        """Return an integral solution as a plan in the area's own format."""
        ...


@runtime_checkable
class Translates(Protocol):
    """What an own solver offers if the built-in one may stand in for it."""

    def translation(self) -> Translation:
        """Raise UntranslatableError if there is none for this run."""
        ...
