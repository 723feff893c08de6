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


def load_solver(name: str) -> None:
    """Pay now what the first call would: the imports, and loading the compiled code."""
    choose_solver(name)
    if BUILT_IN.get(name) == BUILT_IN["columns"]:
        resolve_name("tieline.solvers.columns:fill_cache")()
