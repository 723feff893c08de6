"""DC power flow by a sparse LU factorisation.

SciPy is imported only when a network needs it, so that reading a study stays quick.
"""

from collections.abc import Iterator
from typing import TYPE_CHECKING

import numpy as np
from numpy.typing import ArrayLike

from tieline.common.arrays import Bools, Floats, Ints

if TYPE_CHECKING:
    from scipy.sparse import csr_array

# A branch whose detours carry less than this share of a transfer between its ends has none.
SPLITTING_SHARE = 1e-9


def topologies(in_service: Bools) -> Iterator[tuple[Bools, Ints]]:
    """From [branch, period], yield each set of branches in service, and its periods."""
    alike: dict[bytes, list[int]] = {}
    for period, flags in enumerate(np.ascontiguousarray(in_service.T)):
        alike.setdefault(flags.tobytes(), []).append(period)
    for periods in alike.values():
        yield in_service[:, periods[0]], np.array(periods)


def incidence(buses: int, ends: ArrayLike) -> "csr_array":
    """[branch, bus]: 1 where the branch starts and -1 where it ends, from [branch, (from, to)]."""
    from scipy.sparse import csr_array

    bus = np.asarray(ends, np.int64).ravel()
    branch = np.arange(len(bus)) // 2
    return csr_array((np.resize([1.0, -1.0], len(bus)), (branch, bus)), (len(bus) // 2, buses))


class PowerFlow:
    """The first bus of each island has angle zero, and takes up the island's imbalance.

    Raises RuntimeError if negative reactances cancel the others exactly.
    """

    def __init__(self, buses: int, ends: ArrayLike, reactances: ArrayLike) -> None:
        from scipy.sparse import diags_array
        from scipy.sparse.csgraph import connected_components
        from scipy.sparse.linalg import splu

        self._ends = ends
        self._branches = branches = incidence(buses, ends)
        _, self.island = connected_components(branches.T @ branches)  # [bus]
        self._free = np.delete(np.arange(buses), np.unique(self.island, return_index=True)[1])
        self._flow_per_angle = diags_array(1 / np.asarray(reactances, np.float64)) @ branches
        susceptance = (branches.T @ self._flow_per_angle).tocsr()
        self._factors = splu(susceptance[self._free][:, self._free].tocsc())

    def angles(self, injections_mw: Floats) -> Floats:
        """[bus, case], from injections of the same shape."""
        angles = np.zeros(injections_mw.shape)
        angles[self._free] = self._factors.solve(injections_mw[self._free])
        return angles

    def flows_mw(self, injections_mw: Floats) -> Floats:
        """[branch, case], from injections [bus, case]."""
        return np.asarray(self._flow_per_angle @ self.angles(injections_mw))

    def pushed_mw(self, shifts_mw: Floats) -> Floats:
        """[bus, case]: the injections that move the angles as phase shifts [branch, case] do."""
        return np.asarray(self._branches.T @ shifts_mw)

    def is_on_loop(self) -> Bools:
        """[branch]. Only those carry any of a random circulation, whatever the reactances."""
        branches, buses = self._branches.shape
        flows = np.random.default_rng(0).random((branches, 3))
        even = PowerFlow(buses, self._ends, np.ones(branches))
        return np.asarray(np.abs(flows - even.flows_mw(self._branches.T @ flows)).max(1) > 1e-6)

    def outage_factors(self, lost: Ints) -> tuple[Ints, Floats]:
        """Those of the branches that have a detour, and [branch, lost]: the share of a lost one's
        flow that moves to each. Its own is -1."""
        shares, own = self.flows_mw(self._branches[lost].T.toarray()), (lost, np.arange(len(lost)))
        detour = 1 - shares[own]
        shares[own] = -detour
        kept = np.abs(detour) > SPLITTING_SHARE
        return lost[kept], shares[:, kept] / detour[kept]


class SwitchedPowerFlow:
    """A network whose branches go in and out of service, as a table [branch, period] says.

    A phase shift is given in the same form, as the MW that it takes off its branch's flow while
    the angles stay as they are.
    """

    def __init__(
        self,
        buses: int,
        ends: ArrayLike,
        reactances: ArrayLike,
        in_service: Bools,
        shifts_mw: Floats | float = 0,
    ):
        pairs, self._shape = np.reshape(ends, (-1, 2)), in_service.shape
        self._buses, self._shifts_mw = buses, np.where(in_service, shifts_mw, 0.0)
        # The branches in service, the periods that have just those, and their power flow.
        self.topologies = [
            (np.flatnonzero(on), periods, PowerFlow(buses, pairs[on], np.asarray(reactances)[on]))
            for on, periods in topologies(in_service)
            if on.any()
        ]

    def flows_mw(self, injections_mw: Floats) -> Floats:
        """[branch, period], from injections [bus, period]."""
        flows_mw, injections_mw = np.zeros(self._shape), injections_mw + self.pushed_mw()
        for closed, periods, power_flow in self.topologies:
            flows_mw[np.ix_(closed, periods)] = power_flow.flows_mw(injections_mw[:, periods])
        return flows_mw - self._shifts_mw

    def pushed_mw(self) -> Floats:
        """[bus, period]: the injections that move the angles as the phase shifts do."""
        pushed_mw = np.zeros((self._buses, self._shape[1]))
        for closed, periods, power_flow in self.topologies if self._shifts_mw.any() else ():
            pushed_mw[:, periods] = power_flow.pushed_mw(self._shifts_mw[np.ix_(closed, periods)])
        return pushed_mw
