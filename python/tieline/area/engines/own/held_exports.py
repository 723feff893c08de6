"""Keeps a program or a class from shedding load for its neighbours.

No call tells such an engine what it may shed. But its plans show what it does shed, so where that
is too much, it is asked again with its exports held back by the excess.
"""

from collections.abc import Callable, Mapping
from dataclasses import replace
from typing import Self, TypeVar

import numpy as np

from tieline.area.engines.engine import NOISE_MW
from tieline.area.engines.planner import Bids
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.level_price import PutsSheddingFirst
from tieline.common.arrays import Floats
from tieline.common.solver_interface import Charge, Engine
from tieline.study import OwnFile
from tieline.study.statements import shedding_among

Found = TypeVar("Found")

_MOST_REPEATS = 3  # Behind a congested line, a MW less of exports serves only part of a MW.
_UNLIMITED_MW = 1e6
# For a cap. It is far above any level's price, and no solver is troubled by it.
_IN_TYPICAL_PRICES = 1000


class HeldExports:
    """What the engine may shed in this step, and the price of a MW that it exports for all that."""

    def __init__(self, inputs: AreaInputs, engine: Engine) -> None:
        brief, caps = inputs.brief, inputs.caps
        assert caps
        self._content, self._price = inputs.content, _IN_TYPICAL_PRICES * engine.typical_price
        self._caps_mw, self._slack_mw = caps.mw[brief.from_period :], caps.series
        self.unlimited_mw = np.full(len(self._caps_mw), _UNLIMITED_MW)

    @classmethod
    def of(cls, inputs: AreaInputs, engine: Engine) -> Self | None:
        """None unless the step limits shedding, and the engine cannot be told so."""
        is_limited = inputs.caps and (inputs.own or inputs.caps.series)
        can_be_told = isinstance(engine, PutsSheddingFirst)
        return cls(inputs, engine) if is_limited and not can_be_told else None

    def least_shedding(
        self,
        found: Found,
        series: Callable[[Found], Mapping[str, Floats]],
        again: Callable[[Found, Floats], Found | None],
    ) -> Found:
        """`again` answers with exports that are lower by so much in each period, if it can."""
        excess_mw = self._excess_mw(series(found))
        for _ in range(_MOST_REPEATS):
            if not excess_mw.any() or (held := again(found, excess_mw)) is None:
                break
            left_mw = self._excess_mw(series(held))
            if left_mw.sum() > excess_mw.sum() - NOISE_MW:
                break
            found, excess_mw = held, left_mw
        return found

    def bids(self, bids: Bids, exports_mw: Floats, less_mw: Floats) -> Bids | None:
        """Without the worst paid of the steps that these exports take. None if none can go."""
        ties, _, steps = bids.prices.shape
        starts_mw = bids.edges_mw[..., :-1]
        taken_mw = exports_mw[..., None].clip(starts_mw, bids.edges_mw[..., 1:]) - starts_mw
        taken_mw *= bids.prices < self._price
        edges_mw = bids.edges_mw.copy()
        for t in np.flatnonzero(less_mw):
            order = np.argsort(bids.prices[:, t], axis=None, kind="stable")
            widths_mw = taken_mw[:, t].flat[order]
            dropped_mw = (less_mw[t] - widths_mw.cumsum() + widths_mw).clip(0, widths_mw)
            most_mw = exports_mw[:, t] - np.bincount(order // steps, dropped_mw, ties)
            edges_mw[:, t] = np.minimum(edges_mw[:, t], most_mw.clip(edges_mw[:, t, 0])[:, None])
        if (edges_mw[..., -1] > exports_mw - NOISE_MW).all():
            return None
        return replace(bids, edges_mw=edges_mw, base_mw=bids.base_mw.clip(max=edges_mw[..., -1]))

    def charges(self, ties: list[str], most_mw: Floats) -> list[Charge]:
        """On the net export in each period."""
        blocks = [(-2 * _UNLIMITED_MW, 0.0, 0.0), (0.0, _UNLIMITED_MW, self._price)]
        limits = enumerate(most_mw.tolist())
        return [Charge([(tie, t, 1) for tie in ties], mw, blocks) for t, mw in limits]

    def _excess_mw(self, series: Mapping[str, Floats]) -> Floats:
        if isinstance(self._content, OwnFile):
            units = shedding_among(self._content.document, series) or {}
            shed_mw = sum(mw * np.clip(series[name], 0, None) for name, mw in units.items())
            excess_mw = shed_mw - self._caps_mw
        else:  # A pglib-uc file can cap all but its slack units.
            caps = self._slack_mw.items()
            excess_mw = np.sum([series.get(f"thermal/{name}/mw", 0) - mw for name, mw in caps], 0)
        return np.where(excess_mw > NOISE_MW, excess_mw, 0)
