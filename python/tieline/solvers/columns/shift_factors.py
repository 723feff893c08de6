"""A DC network as shift factors, so that a line needs a row only where it is overloaded."""

import numpy as np

from tieline.area.problem import AreaProblem
from tieline.arrays import Floats

_ROUNDING = 1e-10


def shift_factors(problem: AreaProblem) -> Floats:
    """Return the flow, [line, bus], of a MW that enters at a bus and goes to all the loads."""
    incidence = np.zeros((len(problem.lines), len(problem.load_share)))
    for row, line in zip(incidence, problem.lines, strict=True):
        row[line.from_bus] += 1
        row[line.to_bus] -= 1
    flow_per_angle = incidence / np.reshape([line.reactance for line in problem.lines], (-1, 1))
    susceptance = incidence.T @ flow_per_angle
    factors = np.zeros_like(incidence)
    factors[:, 1:] = np.linalg.solve(susceptance[1:, 1:], flow_per_angle[:, 1:].T).T
    factors -= (factors @ problem.load_share)[:, None]
    return np.where(np.abs(factors) < _ROUNDING, 0, factors)
