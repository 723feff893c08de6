"""An area's market flows as sums over its lines' flows, which an operator's solver can add."""

from collections.abc import Iterable

import numpy as np

from tieline.area.model.inputs import AreaInputs
from tieline.common.arrays import Floats
from tieline.common.power_flow import incidence
from tieline.common.solver_interface import WeightedSum
from tieline.study.network import Network


def market_flow_sums(inputs: AreaInputs) -> dict[str, WeightedSum]:
    """By name, in the order of their rows in the coordinator's tables."""
    mesh, network = inputs.mesh, inputs.network
    if mesh is None or network is None:
        return {}
    ties = [inputs.brief.ties[tie].name for tie in mesh.ties]
    (admittance,), (thevenin,) = mesh.admittance, mesh.thevenin  # its lines are always in service
    by_tie = admittance @ thevenin
    if network.shifts_mw().any():  # The drops along a path would count some of the loop flow.
        bus = {name: index for index, name in enumerate(network.load_share)}
        ends = [(bus[line.from_bus], bus[line.to_bus]) for line in network.lines.values()]
        by_line = admittance @ (incidence(len(bus), ends) @ mesh.angles[0].T).T
    else:
        by_line = admittance @ _angles_by_line(network, [network.tie_bus[tie] for tie in ties])
    return {
        f"the market flow of {tie}": WeightedSum(
            _named(ties, exports), _named(network.lines, lines)
        )
        for tie, exports, lines in zip(ties, by_tie, by_line, strict=True)
    }


def _angles_by_line(network: Network, buses: list[str]) -> Floats:
    """[bus, line]: its angle against the first bus's, as the drops along one path to it.

    Shift factors would give the same angles, but with a term for every line of the network.
    """
    steps: dict[str, list[tuple[str, int, float]]] = {bus: [] for bus in network.load_share}
    for index, line in enumerate(network.lines.values()):
        steps[line.from_bus].append((line.to_bus, index, -line.reactance))
        steps[line.to_bus].append((line.from_bus, index, line.reactance))
    angles, frontier = {buses[0]: np.zeros(len(network.lines))}, [buses[0]]
    for bus in frontier:
        for neighbour, index, rise in steps[bus]:
            if neighbour not in angles:
                angles[neighbour] = angles[bus].copy()
                angles[neighbour][index] = rise
                frontier.append(neighbour)
    return np.array([angles[bus] for bus in buses])


def _named(names: Iterable[str], weights: Floats) -> dict[str, float]:
    pairs = zip(names, weights.round(10).tolist(), strict=True)
    return {name: weight for name, weight in pairs if weight}
