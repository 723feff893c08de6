"""What branches carry after the loss of another."""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import numpy as np

from tieline.common.arrays import Bools, Floats, Ints
from tieline.common.power_flow import SwitchedPowerFlow

_LOSSES_AT_ONCE, _PAIRS_AT_ONCE = 128, 16_384  # bound the memory that a large network takes


@dataclass(frozen=True)
class Contingencies:
    """One area's. Tables and indexes are over the branches that it watches."""

    network: SwitchedPowerFlow
    watched: Ints  # their places in the network
    names: Sequence[str]
    is_listed: Bools
    emergency_mw: Floats  # [(least, most), branch, period]

    def breaches(self, flows_mw: Floats) -> Iterator[tuple[Ints, Ints, Ints, Floats]]:
        """From flows [plan, branch, period], find the cases in which any plan passes a limit.

        Yield their branches, lost branches and periods, and the flows [plan, case].
        """
        for closed, periods, power_flow in self.network.topologies if self.is_listed.any() else ():
            own = np.flatnonzero(np.isin(self.watched, closed))
            rows = np.searchsorted(closed, self.watched[own])
            before_mw = flows_mw[:, own][..., periods]
            low_mw, high_mw = self.emergency_mw[:, own][..., periods]
            spare_mw = np.minimum(high_mw - before_mw, before_mw - low_mw).min(axis=(0, 2))
            sizes_mw = np.abs(before_mw).max(axis=(0, 2))
            losses = np.flatnonzero(self.is_listed[own] & power_flow.is_on_loop()[rows])
            for some in _pieces(losses, _LOSSES_AT_ONCE):
                survived, factors = power_flow.outage_factors(rows[some])
                lost, factors = some[np.isin(rows[some], survived)], factors[rows]
                is_suspect = np.abs(factors) * sizes_mw[lost] > spare_mw[:, None]
                is_suspect[lost, np.arange(len(lost))] = False
                for pairs in _pieces(np.argwhere(is_suspect), _PAIRS_AT_ONCE):
                    line, loss = pairs.T
                    moved_mw = factors[line, loss, None] * before_mw[:, lost[loss]]
                    after_mw = before_mw[:, line] + moved_mw
                    is_beyond = (after_mw > high_mw[line]) | (after_mw < low_mw[line])
                    pair, now = np.nonzero(is_beyond.any(axis=0))
                    case = own[line[pair]], own[lost[loss[pair]]], periods[now]
                    yield *case, after_mw[:, pair, now]

    def worst(self, flows_mw: Floats) -> tuple[Floats, Ints]:
        """[branch, period]: the excess over its emergency limit, or zero, and what is lost."""
        worst_mw, cause = np.zeros(flows_mw.shape), np.zeros(flows_mw.shape, np.int64)
        for line, lost, period, (after_mw,) in self.breaches(flows_mw[None]):
            low_mw, high_mw = self.emergency_mw[:, line, period]
            excess_mw = np.maximum(after_mw - high_mw, low_mw - after_mw)
            np.maximum.at(worst_mw, (line, period), excess_mw)
            is_worst = excess_mw == worst_mw[line, period]
            cause[line[is_worst], period[is_worst]] = lost[is_worst]
        return worst_mw, cause


def _pieces(items: Ints, size: int) -> Iterator[Ints]:
    return (items[first : first + size] for first in range(0, len(items), size))
