"""DC power flow by a sparse LU factorisation.

SciPy is imported only when a network needs it, so that reading a study stays quick.
"""

from typing import TYPE_CHECKING

import numpy as np
from numpy.typing import ArrayLike

from tieline.common.arrays import Floats

if TYPE_CHECKING:
    from scipy.sparse import csr_array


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

        branches = incidence(buses, ends)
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
