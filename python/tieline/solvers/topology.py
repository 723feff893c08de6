"""A network with some set of lines in service: its flows, and where a lost line's flow goes."""

from collections.abc import Iterator, Sequence
from functools import cached_property

import numpy as np
from scipy.sparse import diags_array
from scipy.sparse.linalg import splu

from tieline.common.arrays import Bools, Floats, Ints
from tieline.common.power_flow import SPLITTING_SHARE, incidence
from tieline.solvers.network import cycles
from tieline.solvers.problem import Line

_DENSE_BUSES = 300  # with fewer, a product with all the shift factors is quicker than a solve
_LOSSES_AT_ONCE = 256
_PAIRS_AT_ONCE = 100_000  # of a branch and a loss; this bounds the memory that a search takes
# Their fourth powers, and products of those, fit in single precision.
_LEAST_SIZE, _LEAST_MW, _MOST_MW, _ROUNDED_UP = 1e-5, 1e-3, 1e30, 1.001
_FACTORS_KEPT = 10_000_000  # for all of an area's topologies together


class Topology:
    """The network of the periods in which the same lines are in service. Bus 0 has angle zero.

    Its tables have so many `branches`. Those beyond its lines are ties, which no injection loads.
    """

    def __init__(
        self, lines: Sequence[Line], buses: int, branches: int, closed: Bools, periods: Ints
    ) -> None:
        self.periods, self._lines, self._closed = periods, lines, closed
        self._incidence = incidence(buses, [(each.from_bus, each.to_bus) for each in lines])[:, 1:]
        susceptances = diags_array(closed / np.array([line.reactance for line in lines]))
        self._flow_per_angle = (susceptances @ self._incidence).tocsr()
        self._lu = splu((self._incidence.T @ self._flow_per_angle).tocsc(), "MMD_AT_PLUS_A")
        self._flow_per_angle.resize(branches, buses - 1)

    def flows_mw(self, injections_mw: Floats) -> Floats:
        """Return [branch, case], from [bus, case]."""
        if self._flow_per_angle.shape[1] < _DENSE_BUSES:
            return self._all_factors @ injections_mw[1:]
        return np.asarray(self._flow_per_angle @ self._lu.solve(injections_mw[1:]))

    @cached_property
    def _all_factors(self) -> Floats:
        return np.asarray(self._lu.solve(self._flow_per_angle.toarray().T).T)

    def loop_flows_mw(self, shifts_mw: Floats) -> Floats:
        """Return what phase shifts [line, case] drive while nothing is injected, [branch, case]."""
        shifts_mw = shifts_mw * self._closed[:, None]
        flows_mw = self._flow_per_angle @ self._lu.solve(self._incidence.T @ shifts_mw)
        flows_mw[: len(shifts_mw)] -= shifts_mw
        return np.asarray(flows_mw)

    def shift_factors(self, lines: Sequence[int]) -> Floats:
        """Return [branch, bus]: the flow of a MW that enters there, and leaves at bus 0."""
        return np.pad(self._lu.solve(self._flow_per_angle[lines].toarray().T).T, ((0, 0), (1, 0)))

    def contingencies_on_loops(self) -> Ints:
        on_loops = {line for cycle in cycles(self._lines, self._closed) for line in cycle}
        return np.array([n for n in sorted(on_loops) if self._lines[n].is_contingency], np.int64)

    def transfers_to_all(self, across: Ints) -> Floats:
        """Return [branch, line across]: the flow of a MW that is sent between that line's ends."""
        return np.asarray(
            self._flow_per_angle @ self._lu.solve(self._incidence[across].T.toarray())
        )

    def transfers_to(self, branches: Ints, across: Ints) -> Floats:
        """The same for only these branches, which takes a solve for each of them instead."""
        angles = self._lu.solve(self._flow_per_angle[branches].toarray().T)
        return np.asarray(self._incidence[across] @ angles).T


class OutageFactors:
    """The share of a lost branch's flow that moves to each other, in each of some topologies.

    A whole table takes 100 MB in a large area, and an outage anywhere in the joined network makes
    another topology. So all share one table of the largest sizes, in single precision. That rules
    out most branches, and the others' exact factors are worked out when they are wanted.
    """

    def __init__(self, topologies: Sequence[Topology], branches: int) -> None:
        self.topologies, on_loops = topologies, [t.contingencies_on_loops() for t in topologies]
        self.listed = np.unique(np.concatenate(on_loops))
        # [branch, listed], to the fourth power. It is zero only for a branch's own loss.
        self._sizes = np.zeros((branches, len(self.listed)), np.float32)
        self.losses: list[Ints] = []  # by topology: those that leave the network whole
        self._detours: list[Floats] = []
        for topology, lost in zip(topologies, on_loops, strict=True):
            pieces = np.array_split(lost, len(lost) // _LOSSES_AT_ONCE + 1)
            detours = np.concatenate([self._note_sizes(topology, some) for some in pieces])
            self.losses.append(lost[np.abs(detours) > SPLITTING_SHARE])
            self._detours.append(detours[np.abs(detours) > SPLITTING_SHARE])
        self._known: dict[tuple[int, int], Floats] = {}  # by topology and branch

    def suspects(
        self, case: int, flows_mw: Floats, spare_mw: Floats
    ) -> Iterator[tuple[Ints, Floats]]:
        """Yield some branches at a time that a loss may move by more than they have to spare, and
        [branch, loss]: no less than the most that it does, to the fourth power.

        The fourth root of a sum of fourth powers is seldom much more than their largest root. So
        one product of a matrix and a vector rules out nearly all branches.
        """
        columns, most = np.searchsorted(self.listed, self.losses[case]), np.zeros(len(self.listed))
        most[columns] = np.abs(flows_mw[self.losses[case]]).max(axis=1, initial=_LEAST_MW) ** 4
        most, spare = (_ROUNDED_UP * most).astype(np.float32), spare_mw.clip(0, _MOST_MW) ** 4
        branches = np.flatnonzero(self._sizes @ most > spare)
        for some in np.array_split(branches, len(branches) * len(most) // _PAIRS_AT_ONCE + 1):
            reach = self._sizes[some] * most
            if len(kept := np.flatnonzero(reach.max(axis=1, initial=0) > spare[some])):
                yield (
                    some[kept],
                    reach[kept if len(columns) == len(most) else np.ix_(kept, columns)],
                )

    def of(self, case: int, branches: Ints) -> Floats:
        """Return [branch, loss] in one of the topologies."""
        if len(self._known) * len(self.listed) > _FACTORS_KEPT:
            self._known = {}
        known, keys = self._known, [(case, branch) for branch in branches.tolist()]
        if new := [key for key in keys if key not in known]:
            shares = self.topologies[case].transfers_to(np.array(new)[:, 1], self.losses[case])
            known.update(zip(new, np.ascontiguousarray(shares / self._detours[case]), strict=True))
        return np.array([known[key] for key in keys])

    def _note_sizes(self, topology: Topology, lost: Ints) -> Floats:
        """Return the share of a transfer between each one's ends that takes other ways."""
        shares, own = topology.transfers_to_all(lost), (lost, np.arange(len(lost)))
        detours, columns = 1 - shares[own], np.searchsorted(self.listed, lost)
        divisors = np.where(np.abs(detours) > SPLITTING_SHARE, detours, np.inf)
        sizes = np.square(np.square(shares / divisors).clip(min=_LEAST_SIZE**2), dtype=np.float32)
        sizes[own] = 0
        self._sizes[:, columns] = np.maximum(self._sizes[:, columns], sizes)
        return np.asarray(detours)
