"""An area's network as the loops of AC ties see it. border.proto defines its market flows."""

from dataclasses import dataclass
from typing import Self

import numpy as np

from tieline.common.arrays import Floats, Ints
from tieline.common.power_flow import PowerFlow
from tieline.study.meshed import meshed_ties
from tieline.study.network import Network
from tieline.v1.border_pb2 import Brief


@dataclass(frozen=True)
class Mesh:
    """Two or more ties with a reactance, which do not all end at one bus."""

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
        return cls.on(network.power_flow(), ties, buses, reactances)

    @classmethod
    def on(cls, power_flow: PowerFlow, ties: Ints, buses: Ints, reactances: Floats) -> Self:
        """Take any connected network, and the places, buses and reactances of the ties."""
        centring = np.eye(len(ties)) - 1 / len(ties)
        injections = np.zeros((len(power_flow.island), len(ties)))
        np.add.at(injections, buses, centring)
        angles = power_flow.angles(injections).T  # by reciprocity
        thevenin = angles[:, buses] @ centring
        drive = centring @ (thevenin + np.diag(np.abs(reactances) / 2)) @ centring
        # The shift stands in for the zero eigenvalue of a common angle, which drives no flow.
        admittance = centring @ np.linalg.inv(drive + np.abs(drive).max()) @ centring
        return cls(ties, buses, angles, thevenin, admittance)

    def market_flows_mw(self, injections_mw: Floats, exports_mw: Floats) -> Floats:
        """[tie, period], from the buses' net injections and the exports on all ties."""
        angles = self.angles @ injections_mw + self.thevenin @ exports_mw[self.ties]
        return np.asarray(self.admittance @ angles)

    def factors(self, load_share: Floats, ties: int) -> tuple[Floats, Floats]:
        """The same linear function: by bus for a MW that goes to all loads, and by export."""
        by_bus = self.admittance @ (self.angles - (self.angles @ load_share)[:, None])
        by_tie = np.zeros((len(self.ties), ties))
        by_tie[:, self.ties] = self.admittance @ self.thevenin
        return by_bus, by_tie
