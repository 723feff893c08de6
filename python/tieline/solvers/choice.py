"""Which solver a worker uses."""

from collections.abc import Callable
from pkgutil import resolve_name

from tieline.area.problem import AreaProblem
from tieline.solvers.relaxation import Relaxation

SolverFactory = Callable[[AreaProblem], Relaxation]

BUILT_IN = {
    "default": "tieline.solvers.columns:ColumnRelaxation",
    "plain": "tieline.solvers.plain:PlainRelaxation",
    "columns": "tieline.solvers.columns:ColumnRelaxation",
}


def choose_solver(name: str) -> SolverFactory:
    """Find a built-in solver by its name, or an operator's own as `package.module:Class`."""
    factory: SolverFactory = resolve_name(BUILT_IN.get(name, name))
    return factory
