"""A linear programme that stays in HiGHS between solves, so that each starts from the last basis.

Callers speak in currency. HiGHS has absolute tolerances, so it is given costs in a unit of money
chosen to suit them.
"""

from dataclasses import dataclass

import highspy
import numpy as np
from highspy import HighsModelStatus as Status
from numpy.typing import ArrayLike, NDArray

from tieline.common.arrays import Floats, Ints
from tieline.solvers.builder import Builder, spread

# What to try from scratch, in turn, when the warm simplex ends without a verdict.
_RETRIES: tuple[dict[str, str], ...] = (
    {"presolve": "on", "solver": "simplex"},
    {"presolve": "off", "solver": "simplex"},
    {"presolve": "on", "solver": "ipm"},
)
# Every programme here is bounded below, so either status means infeasible.
INFEASIBLE = (Status.kInfeasible, Status.kUnboundedOrInfeasible)


class InfeasibleError(Exception):
    """The programme has no solution."""


class TimeLimitError(Exception):
    """The time allowed for a solve ran out."""


class SolverError(Exception):
    """HiGHS could neither solve the programme nor show that it has no solution."""


@dataclass(frozen=True)
class Optimum:
    """A primal and dual solution. Index its arrays with what the Builder handed out."""

    objective: float
    values: Floats
    duals: Floats  # what raising a row's bounds by one would add to the objective


class Program:
    """Minimises what a Builder describes, on one thread and in silence."""

    # `presolve` shortens a first solve. Together with two other changes it took the first call of
    # SciGRID-DE from 69 s to 4.7 s, but its own gain was not measured. No reason for leaving it off
    # is recorded, and every caller in this package turns it on. Do so for any large programme that
    # starts without a basis. See journal/connecting-engines.md.
    def __init__(self, builder: Builder, money_unit: float, *, presolve: bool = False) -> None:
        """`presolve` matters only while there is no basis."""
        self.money_unit = money_unit
        self.highs = load_highs(builder.assemble(money_unit))
        self.lazy_sources = builder.lazy_sources
        self._options = {"presolve": "on" if presolve else "off", "solver": "simplex"}

    def set_costs(self, variables: Ints, costs: ArrayLike) -> None:
        """Change the costs of a table of variables."""
        scaled = spread(costs, variables.shape) / self.money_unit
        self.highs.changeColsCost(variables.size, as_highs_indices(variables), scaled)

    def set_bounds(self, variables: Ints, lower: ArrayLike, upper: ArrayLike) -> None:
        """Change the bounds of a table of variables."""
        bounds = spread(lower, variables.shape), spread(upper, variables.shape)
        self.highs.changeColsBounds(variables.size, as_highs_indices(variables), *bounds)

    def set_row_bounds(self, rows: Ints, lower: ArrayLike, upper: ArrayLike) -> None:
        """Change the bounds of a table of rows."""
        bounds = spread(lower, rows.shape), spread(upper, rows.shape)
        self.highs.changeRowsBounds(rows.size, as_highs_indices(rows), *bounds)  # type: ignore[attr-defined]

    def set_money_unit(self, money_unit: float) -> None:
        """Restate every cost in another unit. The optimum stays the same."""
        costs = np.asarray(self.highs.getLp().col_cost_) * self.money_unit
        self.money_unit = money_unit
        self.set_costs(np.arange(len(costs)), costs)

    def solve(self, time_limit_s: float = np.inf) -> Optimum:
        """Return an optimum, or raise InfeasibleError, TimeLimitError or SolverError."""
        if self.highs.getNumCol() == 0:  # HiGHS gives no verdict on a programme without variables.
            return self._optimum_of_nothing()
        # HiGHS compares the limit with a clock that runs on from one solve to the next.
        self.highs.setOptionValue("time_limit", self.highs.getRunTime() + max(time_limit_s, 0))
        while self.add_broken_rows((optimum := self._solve_once()).values):
            pass
        return optimum

    def add_broken_rows(self, values: Floats) -> bool:
        """Add the lazy rows that a solution breaks. Return whether there were any."""
        before = self.highs.getNumRow()
        for rows, upper in (source(values) for source in self.lazy_sources):
            if count := len(upper):
                lower, start, index = np.full(count, -np.inf), rows.indptr, rows.indices
                self.highs.addRows(count, lower, upper, rows.nnz, start, index, rows.data)
        return self.highs.getNumRow() > before

    def _solve_once(self) -> Optimum:
        verdicts = []
        for options in (self._options, *_RETRIES):
            for name, value in options.items():
                self.highs.setOptionValue(name, value)
            run_highs(self.highs)
            verdicts.append(self.highs.getModelStatus())
            if verdicts[-1] == Status.kOptimal:
                return self._optimum()
            if verdicts[-1] == Status.kTimeLimit:
                raise TimeLimitError
            # Under extreme costs one attempt can be wrong about this, so it takes two.
            if sum(verdict in INFEASIBLE for verdict in verdicts) == 2:
                raise InfeasibleError
            self.highs.clearSolver()
        raise SolverError(f"HiGHS ended with {', '.join(verdict.name for verdict in verdicts)}")

    def _optimum_of_nothing(self) -> Optimum:
        lp = self.highs.getLp()
        lower, upper = np.array(lp.row_lower_), np.array(lp.row_upper_)
        if (lower > 0).any() or (upper < 0).any():
            raise InfeasibleError
        return Optimum(0.0, np.zeros(0), np.zeros_like(lower))

    def _optimum(self) -> Optimum:
        solution = self.highs.getSolution()
        return Optimum(
            objective=self.highs.getObjectiveValue() * self.money_unit,
            values=np.array(solution.col_value),
            duals=np.array(solution.row_dual) * self.money_unit,
        )


def load_highs(lp: highspy.HighsLp, threads: int = 1) -> highspy.Highs:
    """Return a silent HiGHS that holds a copy of `lp`."""
    highs = highspy.Highs()  # type: ignore[no-untyped-call]
    highs.setOptionValue("output_flag", False)
    highs.setOptionValue("threads", threads)
    if highs.passModel(lp) == highspy.HighsStatus.kError:
        raise SolverError("HiGHS rejected the model")
    return highs


def run_highs(highs: highspy.Highs) -> None:
    """HiGHS keeps the thread pool of a process's first solve, whoever made it, and refuses to run
    with another size until that is reset."""
    if highs.run() == highspy.HighsStatus.kError:
        highspy.Highs.resetGlobalScheduler(True)
        highs.run()


def as_highs_indices(indices: Ints) -> NDArray[np.int32]:
    """Flatten a table of indices into the type that HiGHS takes."""
    return indices.ravel().astype(np.int32)
