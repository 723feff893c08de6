"""The optimisation model that PyPSA makes of an area, kept in HiGHS from one request to the next.

PyPSA takes seconds to build a model, and HiGHS milliseconds to solve it again from its last basis.
"""

from collections.abc import Sequence

import highspy
import numpy as np

from tieline.adapter import Area, Charge, Request, Solution
from tieline.adapter.pypsa.file import COMPONENTS, NetworkFile
from tieline.adapter.pypsa.network import build_network
from tieline.common.arrays import Floats, Ints
from tieline.solvers.builder import Builder
from tieline.solvers.money import money_unit
from tieline.solvers.program import (
    INFEASIBLE,
    InfeasibleError,
    Program,
    SolverError,
    as_highs_indices,
    load_highs,
    run_highs,
)

# PyPSA's variables that make up the plan.
PLANNED = {
    "generators": ("p", "status"),
    "storage_units": ("p_dispatch", "p_store", "state_of_charge", "spill"),
    "stores": ("p", "e"),
    "lines": ("s",),
    "transformers": ("s",),
    "links": ("p",),
}
# HiGHS closes most areas' searches ten times sooner without these, so they get the second try.
_THOROUGH = (
    "mip_allow_restart",
    "mip_heuristic_run_feasibility_jump",
    "mip_heuristic_run_rens",
    "mip_heuristic_run_rins",
    "mip_heuristic_run_root_reduced_cost",
)
_UNLIMITED_MW = 1e7  # the charges hold the ties' limits


class Model:
    """Built for one run, from its first request."""

    def __init__(self, area: Area, file: NetworkFile, charges: Sequence[Charge], price: float):
        self._file = file
        builder = Builder()
        self._series = _add_network(builder, area, file)
        self._imports = {
            tie: self._series.pop(f"generators/{_importer(tie)}/p") for tie in area.ties
        }
        self._own_costs = builder.costs()
        statuses = [row for name, row in self._series.items() if name.endswith("/status")]
        self._decisions = np.array(statuses, dtype=np.int64).ravel()

        self._rows = builder.rows(len(charges))
        counts = [len(charge.blocks) for charge in charges]
        self._blocks = builder.variables(sum(counts))
        builder.add(np.repeat(self._rows, counts), self._blocks, -1)
        for row, charge in zip(self._rows, charges, strict=True):
            for tie, period, sign in charge.exports:
                builder.add(row, self._imports[tie][period], -sign)
        self._program = Program(builder, money_unit(price))

    def solve(self, request: Request) -> Solution | None:
        self._apply(request)
        try:
            values, gap = self._search() if request.whole else (self._program.solve().values, 0)
        except InfeasibleError:
            return None
        values = np.append(values, 0)  # for index -1, a variable that PyPSA has left out
        return Solution(
            exports_mw={tie: -values[row] for tie, row in self._imports.items()},
            plan={name: values[row] for name, row in self._series.items()},
            cost=float(self._own_costs @ values[: len(self._own_costs)]),
            gap=gap,
        )

    def _apply(self, request: Request) -> None:
        program, targets_mw = self._program, [charge.target_mw for charge in request.charges]
        blocks = [block for charge in request.charges for block in charge.blocks]
        low_mw, high_mw, prices = np.reshape(blocks, (-1, 3)).T
        program.set_row_bounds(self._rows, targets_mw, targets_mw)
        program.set_bounds(self._blocks, low_mw, high_mw)
        program.set_costs(self._blocks, prices)
        program.set_bounds(self._decisions, 0, 1)
        fixed = np.array([self._series[name][t] for name, t, _ in request.fixed], dtype=np.int64)
        states = [state for _, _, state in request.fixed]
        program.set_bounds(fixed, states, states)

    def _search(self) -> tuple[Floats, float]:
        """Branch and bound, on a copy so that the linear programme keeps its basis."""
        highs = load_highs(self._program.highs.getLp())
        integer = np.full(len(self._decisions), highspy.HighsVarType.kInteger)
        highs.changeColsIntegrality(len(integer), as_highs_indices(self._decisions), integer)
        highs.setOptionValue("mip_rel_gap", self._file.mip_gap)
        highs.setOptionValue("time_limit", self._file.time_limit_s / 2)
        for thorough in (False, True):
            for option in _THOROUGH:
                highs.setOptionValue(option, thorough)
            run_highs(highs)
            if highs.getModelStatus() != highspy.HighsModelStatus.kTimeLimit:
                break
        if highs.getModelStatus() in INFEASIBLE:
            raise InfeasibleError
        if not highs.getSolution().value_valid:  # a late commitment is better than none
            highs.setOptionValue("time_limit", np.inf)
            highs.setOptionValue("mip_max_improving_sols", 1)
            run_highs(highs)
        if not highs.getSolution().value_valid:
            raise SolverError(f"HiGHS ended with {highs.getModelStatus().name}")
        info = highs.getInfo()
        # A search that was stopped may not even have proved what the relaxation does.
        bound = info.mip_dual_bound
        if highs.getModelStatus() != highspy.HighsModelStatus.kOptimal:
            bound = max(bound, self._program.solve().objective / self._program.money_unit)
        gap = max(info.objective_function_value - bound, 0)
        return np.array(highs.getSolution().col_value), gap * self._program.money_unit


def _add_network(builder: Builder, area: Area, file: NetworkFile) -> dict[str, Ints]:
    """Copy PyPSA's model, with a generator for each tie. Return the variables of each series."""
    network = build_network(file, area.periods, area.past)
    for tie in area.ties:
        bus = file.tie_bus[tie]
        network.add("Generator", _importer(tie), bus=bus, p_nom=_UNLIMITED_MW, p_min_pu=-1)
    # PyPSA refuses a network in which nothing has a cost.
    idle = {"bus": next(iter(file.buses)), "p_nom": 0, "marginal_cost": 1}
    network.add("Generator", _importer(""), **idle)
    model = network.optimize.create_model(include_objective_constant=False)

    matrices = model.matrices
    variables = builder.variables(len(matrices.c), matrices.lb, matrices.ub, matrices.c)
    lower = np.where(matrices.sense == "<", -np.inf, matrices.b)
    upper = np.where(matrices.sense == ">", np.inf, matrices.b)
    entries = matrices.A.tocoo()
    builder.add(
        builder.rows(len(lower), lower, upper)[entries.row], variables[entries.col], entries.data
    )

    by_label = np.full(matrices.vlabels.max() + 2, -1)
    by_label[matrices.vlabels] = variables
    series = {}
    for kind, attributes in PLANNED.items():
        for attribute in attributes:
            if (variable := f"{COMPONENTS[kind]}-{attribute}") in model.variables:
                for name, labels in model.variables[variable].labels.to_pandas().items():
                    series[f"{kind}/{name}/{attribute}"] = by_label[labels.to_numpy()]
    del series[f"generators/{_importer('')}/p"]
    return series


def _importer(tie: str) -> str:
    return f"Tieline imports {tie}".strip()
