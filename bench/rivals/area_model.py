"""An area's plain model, row for row, as the Pyomo model that mpi-sppy takes."""

from typing import Any

import numpy as np
import pyomo.environ as pyo
from pyomo.core.expr import LinearExpression
from scipy import sparse
from tieline.area.assemble import assemble_plan
from tieline.area.build import build_problem
from tieline.area.inputs import AreaInputs
from tieline.solvers.builder import Builder
from tieline.solvers.plain.fleet import Fleet
from tieline.solvers.plain.joint import AreaDispatch
from tieline.solvers.system import System
from tieline.study import Study


def flow_names(study: Study, area: str) -> list[str]:
    """Name the area's consensus variables. mpi-sppy fails on indexed ones, so each is a scalar."""
    numbers = {name: number for number, name in enumerate(study.grid.ties)}
    ties, periods = study.brief(area).ties, range(study.grid.periods)
    return [f"flow_{numbers[tie.name]}_{period}" for tie in ties for period in periods]


class AreaModel:
    """Tieline's model has exports. Here each is replaced by the flow, which both ends share."""

    def __init__(self, study: Study, area: str) -> None:
        self._inputs = AreaInputs.from_study(study, area)
        builder = Builder()
        self._system = System(builder, build_problem(self._inputs))
        self._fleet = Fleet(builder, self._system)
        lp, exports, switching = builder.assemble(1), self._system.exports, self._fleet.switching

        self._signs = np.ones(lp.num_col_)
        self._signs[exports[[tie.to_area == area for tie in self._inputs.brief.ties]]] = -1
        bounds = np.array([lp.col_lower_, lp.col_upper_])
        bounds[:, switching.on] = switching.must_be_on, ~switching.must_be_off
        bounds = np.sort(bounds * self._signs, axis=0).T.tolist()

        self.model = model = pyo.ConcreteModel(area)
        own = np.setdiff1d(np.arange(lp.num_col_), exports).tolist()
        model.own = pyo.Var(own, bounds=lambda _, column: tuple(bounds[column]))
        self._variables = dict(model.own.items())
        for name, column in zip(flow_names(study, area), exports.ravel(), strict=True):
            self._variables[column] = pyo.Var(bounds=tuple(bounds[column]))
            model.add_component(name, self._variables[column])
        for column in np.ravel([switching.on, switching.starts, switching.stops]):
            model.own[column].domain = pyo.Binary

        entries = lp.a_matrix_.value_, lp.a_matrix_.index_, lp.a_matrix_.start_
        matrix = sparse.csc_array(entries, shape=(lp.num_row_, lp.num_col_)).tocsr()
        model.rows = pyo.ConstraintList()
        for row, (lower, upper) in enumerate(zip(lp.row_lower_, lp.row_upper_, strict=True)):
            span = slice(*matrix.indptr[row : row + 2])
            if span.stop > span.start:
                model.rows.add((lower, self._sum(matrix.indices[span], matrix.data[span]), upper))
        costs = builder.costs()
        self.cost = self._sum(costs.nonzero()[0], costs[costs != 0])
        model.objective = pyo.Objective(expr=self.cost)

    def plan_json(self) -> bytes:
        """Return the plan that the last solve left in the model."""
        values = [self._variables[column].value or 0 for column in range(len(self._signs))]
        signed, system, fleet = self._signs * values, self._system, self._fleet
        dispatch = AreaDispatch(
            exports_mw=signed[system.exports],
            on=fleet.on_fractions(signed),
            output_mw=fleet.output_mw(signed),
            reserve_mw=fleet.reserve_mw(signed),
            renewable_mw=system.renewable_mw(signed),
        )
        return assemble_plan(self._inputs, system.problem, dispatch).to_json()

    def _sum(self, columns: Any, coefficients: Any) -> Any:
        return LinearExpression(
            linear_coefs=(coefficients * self._signs[columns]).tolist(),
            linear_vars=[self._variables[column] for column in columns.tolist()],
        )
