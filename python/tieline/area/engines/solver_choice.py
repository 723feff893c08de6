"""Which solver a worker uses."""

from collections.abc import Callable
from pkgutil import resolve_name
from typing import Any

from tieline.common.solver_interface import Engine
from tieline.external.program import SOLVER, ExternalProgram
from tieline.solvers.problem import AreaProblem
from tieline.solvers.relaxation import Relaxation
from tieline.study.own_file import SHIPPED

SolverFactory = Callable[[AreaProblem], Relaxation]

BUILT_IN = {
    "default": "tieline.solvers.backed:BackedRelaxation",
    "plain": "tieline.solvers.plain:PlainRelaxation",
    "columns": "tieline.solvers.columns:ColumnRelaxation",
}
# The built-in solvers as integer-only engines, which `tieline up --bids-only` stands in for.
BIDS_ONLY, BIDS_ONLY_MILP = "bids-only", "bids-only-milp"
BUILT_IN |= dict.fromkeys([BIDS_ONLY, BIDS_ONLY_MILP], BUILT_IN["default"])


def choose_solver(name: str) -> SolverFactory:
    """Find a solver of pglib-uc files, built in or as `package.module:Class`.

    A worker that was set up for a file in the operator's own format uses the default for these.
    """
    factory: SolverFactory = _find("default" if _own(name) else name)
    return factory


def load_solver(name: str) -> None:
    """Pay now what the first call would: the imports, and loading the compiled code."""
    if own := _own(name):
        own.warm_up()
    elif name in ("default", "columns", BIDS_ONLY, BIDS_ONLY_MILP):
        resolve_name("tieline.solvers.columns:fill_cache")()
    if name == "default":
        resolve_name("tieline.solvers.periods.cache:fill_cache")()


def _own(name: str) -> type[Engine] | None:
    found = _find(name)
    return found if isinstance(found, type) and issubclass(found, Engine) else None


def _find(name: str) -> Any:
    name = SOLVER if ExternalProgram.from_solver(name) else name
    return resolve_name((BUILT_IN | SHIPPED).get(name, name))
