"""An area's network as the loops of AC ties see it. border.proto defines its market flows."""

from dataclasses import dataclass
from typing import Self

import numpy as np

from tieline.common.arrays import Floats, Ints
from tieline.common.power_flow import PowerFlow, SwitchedPowerFlow
from tieline.study.meshed import meshed_ties, shift_mw
from tieline.study.network import Network
from tieline.v1.border_pb2 import Brief


@dataclass(frozen=True)
class Mesh:
    """Two or more ties with a reactance, which do not all end at one bus.

    Its tables begin with an axis of the open periods, of length 1 if the same lines serve in all.
    """

    ties: Ints  # their places among the area's ties
    buses: Ints
    # [tie, bus]: the angles at their buses, less their mean, for a MW that enters at a bus and
    # leaves at the first.
    angles: Floats
    thevenin: Floats  # [tie, tie], less the means of its rows and columns
    admittance: Floats  # [tie, tie]: from angles to flows, with the ties' midpoints joined

    @classmethod
    def of(cls, network: Network | None, brief: Brief) -> Self | None:
        """Return None if the area's market flows are zero whatever it does, or it has none."""
        ties = np.array(meshed_ties(brief), np.int64)
        names = [network.tie_bus[brief.ties[tie].name] for tie in ties] if network else []
        if network is None or len(set(names)) < 2:
            return None
        buses = np.array([list(network.load_share).index(name) for name in names])
        reactances = np.array([brief.ties[tie].reactance for tie in ties])
        return cls.on(network.power_flow(), ties, buses, reactances, brief.from_period)

    @classmethod
    def on(
        cls, network: SwitchedPowerFlow, ties: Ints, buses: Ints, reactances: Floats, start: int = 0
    ) -> Self:
        """Take any connected network, and the places, buses and reactances of the ties."""
        ahead = [(periods, each) for _, periods, each in network.topologies if periods[-1] >= start]
        tables = [_equivalent(power_flow, buses, reactances) for _, power_flow in ahead]
        if len(ahead) > 1:
            cases = sorted((t, case) for case, (periods, _) in enumerate(ahead) for t in periods)
            tables = [tables[case] for period, case in cases if period >= start]
        return cls(ties, buses, *map(np.array, zip(*tables, strict=True)))

    def shared_thevenin(self) -> Floats:
        """One matrix if all are alike but for rounding, which would betray a line's outage."""
        are_alike = np.ptp(self.thevenin, axis=0).max() <= 1e-9 * np.abs(self.thevenin).max()
        return self.thevenin[:1] if are_alike else self.thevenin

    def market_flows_mw(self, injections_mw: Floats, exports_mw: Floats) -> Floats:
        """[tie, open period], from the buses' net injections and the exports on all ties. They
        leave out the phase shifters' part, as all of an area's solvers do."""
        angles = self.angles @ injections_mw.T[..., None]
        angles += self.thevenin @ exports_mw[self.ties].T[..., None]
        return np.asarray(self.admittance @ angles)[..., 0].T

    def factors(self, load_share: Floats, ties: int) -> tuple[Floats, Floats]:
        """The same linear function: by bus for a MW that goes to all loads, and by export. Each
        table has a last axis of periods if it varies."""
        of_loads = self.angles @ np.atleast_2d(load_share.T)[..., None]
        by_bus = self.admittance @ (self.angles - of_loads)
        by_tie = np.zeros((len(self.thevenin), len(self.ties), ties))
        by_tie[..., self.ties] = self.admittance @ self.thevenin
        return _periods_last(by_bus), _periods_last(by_tie)


def shifters_flows_mw(
    area: str, network: Network | None, mesh: Mesh | None, brief: Brief
) -> Floats:
    """[tie that has one, open period]: the part of each market flow that phase shifters drive.

    It does not depend on the dispatch. Each end of a tie counts half of that tie's shift.
    """
    ties, start = [brief.ties[tie] for tie in meshed_ties(brief)], brief.from_period
    reactances = np.array([tie.reactance for tie in ties])
    shifts_mw = [shift_mw(tie)[start:] * (1 if tie.from_area == area else -1) for tie in ties]
    angles = (np.transpose(shifts_mw) * -reactances / 2)[..., None]
    if mesh is None or network is None:
        admittance = _admittance(np.zeros(2 * reactances.shape), reactances)
    else:
        admittance = mesh.admittance
        if network.shifts_mw().any():
            angles += mesh.angles @ network.power_flow().pushed_mw().T[start:, :, None]
    return np.asarray(admittance @ angles)[..., 0].T


def _periods_last(table: Floats) -> Floats:
    return np.moveaxis(table, 0, -1) if len(table) > 1 else np.asarray(table[0])


def _equivalent(
    power_flow: PowerFlow, buses: Ints, reactances: Floats
) -> tuple[Floats, Floats, Floats]:
    """The three tables of a Mesh, for one set of lines."""
    centring = np.eye(len(buses)) - 1 / len(buses)
    injections = np.zeros((len(power_flow.island), len(buses)))
    np.add.at(injections, buses, centring)
    angles = power_flow.angles(injections).T  # by reciprocity
    thevenin = angles[:, buses] @ centring
    return angles, thevenin, _admittance(thevenin, reactances)


def _admittance(thevenin: Floats, reactances: Floats) -> Floats:
    centring = np.eye(len(reactances)) - 1 / len(reactances)
    drive = centring @ (thevenin + np.diag(np.abs(reactances) / 2)) @ centring
    # The shift stands in for the zero eigenvalue of a common angle, which drives no flow.
    return np.asarray(centring @ np.linalg.inv(drive + np.abs(drive).max()) @ centring)
