"""The linear equations that join the areas' exports and market flows in one period."""

from collections.abc import Sequence

import numpy as np
from scipy.linalg import block_diag, null_space

from tieline.area.model.mesh import Mesh
from tieline.common.arrays import Floats
from tieline.common.power_flow import SwitchedPowerFlow
from tieline.solvers.network import in_service, shifts_mw
from tieline.solvers.problem import AreaProblem


class Joining:
    """Its columns are each area's exports and then its market flows, one area after another."""

    def __init__(self, problems: Sequence[AreaProblem]) -> None:
        ends = [(area, tie) for area, problem in enumerate(problems) for tie in problem.ties]
        self._one, self._other = np.argsort([tie.name for _, tie in ends]).reshape(-1, 2).T
        self._ties = [tie for _, tie in ends]
        self._angles = [_midpoint_angles(problem) for problem in problems]
        self._shifted = np.vstack([_shifted_angles(problem) for problem in problems])
        exports = block_diag(*(np.eye(*each.shape[1:]) for each in self._angles))
        self.is_export = exports.sum(axis=0)  # 1 or 0
        self._agreement = exports[self._one] + exports[self._other]
        areas = np.eye(len(problems))[[area for area, _ in ends]]
        self._incidence = areas[self._one] - areas[self._other]

    def equations(self, period: int) -> Floats:
        """The ends of a tie agree, and round a loop the differences in angle sum to zero. A last
        column has the constant that phase shifts add."""
        conducts = np.array([self._ties[end].conducts()[period] for end in self._one], bool)
        agreement = np.pad(self._agreement, ((0, 0), (0, 1)))
        if not conducts.any():
            return np.asarray(agreement)
        angles = block_diag(*(each[period % len(each)] for each in self._angles))
        angles = np.column_stack([angles, self._shifted[:, period]])
        drops = angles[self._one] - angles[self._other]
        loops = null_space(self._incidence[conducts].T).T @ drops[conducts]
        return np.vstack([agreement, loops / np.linalg.norm(loops[:, :-1], axis=1, keepdims=True)])


def _power_flow(problem: AreaProblem) -> SwitchedPowerFlow:
    lines, periods = problem.lines, problem.periods
    ends = [(line.from_bus, line.to_bus) for line in lines]
    tables = in_service(lines, periods), shifts_mw(lines, periods)
    return SwitchedPowerFlow(len(problem.load_share), ends, [x.reactance for x in lines], *tables)


def _shifted_angles(problem: AreaProblem) -> Floats:
    """[tie, period]: what phase shifts add to the angle at its midpoint."""
    angles, network = np.zeros((len(problem.ties), problem.periods)), _power_flow(problem)
    pushed_mw, buses = network.pushed_mw(), [tie.bus for tie in problem.ties]
    for _, periods, power_flow in network.topologies:
        angles[:, periods] = power_flow.angles(pushed_mw[:, periods])[buses]
    for row, tie in zip(angles, problem.ties, strict=True):
        row -= 0 if tie.shift_mw is None else tie.reactance / 2 * tie.shift_mw
    return angles


def _midpoint_angles(problem: AreaProblem) -> Floats:
    """[period or 1, tie, export or market flow], apart from a constant."""
    angles = np.diag([-tie.reactance / 2 for tie in problem.ties]).reshape(2 * [len(problem.ties)])
    if problem.market_flows is None:
        return angles[None]
    ties = np.flatnonzero([tie.conducts().any() for tie in problem.ties])
    buses = np.array([problem.ties[tie].bus for tie in ties])
    mesh = Mesh.on(_power_flow(problem), ties, buses, -2 * angles.diagonal()[ties])
    by_export = np.tile(angles, (len(mesh.thevenin), 1, 1))
    by_export[:, ties[:, None], ties] -= mesh.thevenin
    by_market_flow = np.zeros((*by_export.shape[:2], len(ties)))
    by_market_flow[:, ties] = np.linalg.pinv(mesh.admittance, 1e-12)
    return np.concatenate([by_export, by_market_flow], axis=2)
